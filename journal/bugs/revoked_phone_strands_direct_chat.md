# The direct chat of a revoked phone stayed unusable

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** A phone started a direct chat and was lost, and a stale primary revoked it. The chat stayed `joining` and refused writes. With a mirror, the partner was never invited.

**Cause.** The primary took the membership from the late keyring entry, but not the mark that lets an unshared group restart. No device repeats the offers of a revoked one.

**Fix.** It takes that mark for a group that it did not know and that its user founded, and a later entry that clears it. Opening a direct chat or writing to it offers the invitation to a
partner that has not answered. With a third live device, the primary restarts a group that it knows only from a device that is no longer live. An offline device that holds the history merges later.
A group that a store listed before this change has no recorded source, and still needs a primary that has replaced another.

**Test.** `chat_of_a_device_that_a_stale_primary_revokes_reaches_the_partner` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`;
`chat_of_a_revoked_device_restarts_beside_a_third_live_device` in `restarts.rs` beside it.
