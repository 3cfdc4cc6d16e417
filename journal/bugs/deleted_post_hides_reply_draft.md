# A reply disappeared with its post

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The text that was being typed could not be reached.

**Cause:** The composer was shown only for an existing post.

**Fix:** It stays, and is also shown for a saved draft.

**Test:** "a reply outlives the deletion of its post" in `crates/shardfeed-cli/web/tests/drafts.spec.js`.
