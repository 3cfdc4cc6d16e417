# The direct chat of a revoked phone stayed unusable

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** A phone started a direct chat and was lost, and a stale primary revoked it. The chat stayed `joining` and refused writes. With a mirror, the partner was never invited.

**Cause.** The primary took the membership from the late keyring entry, but not the mark that lets an unshared group restart. No device repeats the offers of a revoked one.

**Fix.** It takes that mark for a group that it did not know and that its user founded, and a later entry that clears it. Opening a direct chat or writing to it offers the invitation to a
partner that has not answered. Beside a third live device, the primary restarts a direct chat that a removed device's keyring marks as unshared.
Doing so for every group (1826bf9) was undone: its cut-offs expelled a member whose addition only the third device held (`restart_beside_third_device_expels_member`). A direct chat's partner needs no addition.

**Test.** `chat_of_a_device_that_a_stale_primary_revokes_reaches_the_partner` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`;
`chat_of_a_revoked_device_restarts_beside_a_third_live_device` and `restarted_chat_merges_with_an_answer_that_only_a_third_device_holds` in `restarts.rs` beside it.
