# IndexedDB kept a deleted post's draft

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** The text of a sent and deleted post stayed in a file of the browser's profile.

**Cause:** The copy of a draft was a value in IndexedDB, and a replaced value stays in Firefox's free pages and Chromium's log. Chromium also saved the text box for restoring the session.

**Fix:** The copy is a blob, which browsers keep in a file that they delete. That costs one file per saved revision. The text box has `autocomplete="off"`. [Local storage in Chromium](chromium_keeps_deleted_draft_text.md) still keeps the text.

**Test:** `tests/reproductions/fixed/firefox_keeps_deleted_draft_text.mjs`.
