# A late message froze the name of a member

**Status:** fixed.

**Found by:** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After one message that raced with a restriction of posting, no member got a later name of its author.

**Cause:** Names were applied only within the accepted prefix, which such a message ends.

**Fix:** Names beyond that prefix apply too, unless the author is hidden or its device has a cut-off.

**Test:** `name_changes_after_a_message_that_raced_with_a_restriction` in `crates/shardfeed-node/tests/node/groups/settings.rs`.
