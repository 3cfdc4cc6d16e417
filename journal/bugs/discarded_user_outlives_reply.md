# A discarded user's files outlived the reply

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** If the node was killed right after a join with `discard` had returned 200, the files and `damaged-1` stayed until the
next start. A regression of ce5504b.

**Cause:** The deletion had moved behind the commit, and the call did not wait for it.

**Fix:** The call returns after the deletion.

**Test:** `discarding_the_user_deletes_the_earlier_databases` in `crates/shardfeed-cli/tests/process/upgrades/phrases.rs`.
