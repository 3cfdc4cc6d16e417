# A second start in Firefox on a full disk can fail

**Status:** open.

**Found by:** the model that fixed [the first start](firefox_does_not_start_on_full_disk.md).

**Symptom:** After a start that used the reserve, with the disk filled again, 7 of 16 further starts failed with "acquire sync access handle: UnknownError".

**Cause:** Not found. The error persists with 2.9 MB free, so Firefox seems to keep a failed state.

**Fix:** Doubling the reserve to 2 MiB and releasing all of it did not help.

**Test:** `tests/reproductions/open/firefox_second_start_on_full_disk_fails.mjs` is an expected failure.
