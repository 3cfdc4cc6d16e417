# A second start in Firefox on a full disk can fail

**Status:** fixed, unless Firefox is left no space or time to close the files.

**Found by:** the model that fixed [the first start](firefox_does_not_start_on_full_disk.md).

**Symptom:** After a start that used the reserve, with the disk filled again, 7 of 16 further starts failed with "acquire sync access handle: UnknownError". So did every start after a page was closed on a full disk, even with room again.

**Cause:** Firefox marks each open file in its metadata, and needs over 64 KiB of free space to remove the mark. While a mark is left, it opens no file of the origin until the browser restarts.
In its source, the query of `GetMaybeTrackedUsage` has a syntax error. The app took the last free space itself when it created its reserve again.

**Fix:** The page deletes a part of the reserve before each stop of the node, and blocks for 150 ms so that the deletion comes first. It creates parts only while 512 KiB more are free.
If the page crashes on a full disk, the reserve is used up, or the deletion takes longer, the app tells the user to restart the browser, which removes the marks. No data is lost.

Doubling the reserve, and keeping the page from opening the file system, did not help.

**Test:** `tests/reproductions/fixed/firefox_second_start_on_full_disk_fails.mjs` and `firefox_close_on_full_disk_prevents_start.mjs`.
`tests/reproductions/open/firefox_without_reserve_needs_restart.mjs` shows the remaining case, and is expected to fail.
