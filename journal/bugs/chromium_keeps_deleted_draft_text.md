# Chromium's local storage keeps a deleted post's draft

**Status:** open.

**Found by:** the model that fixed [the same in IndexedDB](firefox_keeps_deleted_draft_text.md).

**Symptom:** The text of a draft that stayed unsent until Chromium wrote it is still in one file of the profile after the post is deleted.

**Cause:** Local storage is a LevelDB log, which keeps replaced values until the browser compacts it. A page cannot request that.

**Fix:** Moving the copy in IndexedDB to a blob removed the other remnants. Taking the text out of local storage was not built: tabs share it synchronously, and 0.3.0 reads it there after a rollback.

**Test:** `tests/reproductions/open/chromium_keeps_deleted_draft_text.mjs` is an expected failure.
