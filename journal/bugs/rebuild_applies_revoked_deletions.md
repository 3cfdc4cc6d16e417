# A rebuild applied a revoked device's deletions

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** Any rebuild erased the posts and messages whose late deletion was undecided.

**Cause:** The salvage imported each log before its visible limit and late cut-off, and as a local write, which raises a public
log's limit.

**Fix:** No tombstone is applied while a topic is copied. They resume once its limits and cut-offs are in place.

**Test:** `rebuild_leaves_the_deletions_of_a_revoked_device_undecided` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
