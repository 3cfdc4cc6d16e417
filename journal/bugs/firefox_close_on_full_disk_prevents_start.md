# Closing the app on a full disk kept Firefox from opening it again

**Status:** fixed.

**Found by:** the model that fixed [the second start](firefox_second_start_on_full_disk_fails.md).

**Symptom:** The disk filled while the app was open. After the page was closed, every start failed until Firefox restarted, even with room.

**Cause:** That of the second start.

**Fix:** That of the second start, with its limits.

**Test:** `tests/reproductions/fixed/firefox_close_on_full_disk_prevents_start.mjs`.
