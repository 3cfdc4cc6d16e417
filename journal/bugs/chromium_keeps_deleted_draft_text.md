# Chromium's local storage keeps a deleted post's draft

**Status:** fixed.

**Found by:** the model that fixed [the same in IndexedDB](firefox_keeps_deleted_draft_text.md).

**Symptom:** The text of a draft that stayed unsent until Chromium wrote it is still in one file of the profile after the post is deleted.

**Cause:** Local storage is a LevelDB log, which keeps replaced values until the browser compacts it. A page cannot request that.

**Fix:** A draft's text is now only in memory, which tabs share over a `BroadcastChannel`, and in a blob of IndexedDB. If a page closes before that write ends, or the write fails,
local storage gets a copy that is encrypted with ChaCha20. Its key is another blob, which is replaced when the last copy is removed. Drafts of earlier releases move at the first start.

Costs: after a rollback, 0.3.0 does not show the text of drafts until the next upgrade. A browser that never had room for the key saves the copy unencrypted. What earlier releases wrote stays until Chromium compacts its log.

**Test:** `tests/reproductions/fixed/chromium_keeps_deleted_draft_text.mjs`, and the last two tests of `crates/shardfeed-cli/web/tests/drafts.spec.js`.
