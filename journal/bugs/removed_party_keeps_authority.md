# A removed party keeps some authority

**Status:** open for a leaver's modified client.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A device that was revoked without cut-offs could add a user, who then read the group. A leaver's modified client can post, void invitations with low cut-offs, or keep its rights with high ones.

**Cause.** Cut-offs are the remover's word, and an author chooses its own predecessors.

**Fix.** Members refuse an addition by such a device from a peer that is not on the roster. The rest was analysed and not built. A leaver's later message equals an unsent one from its other device, which must be delivered. Low cut-offs equal those of a stale device, and high ones equal announced heads that have not arrived. Telling them apart needs a trusted clock or a quorum, and a group must work with any two members.

A restored copy is no exception. A copy may run beside its original, so a message that it writes offline before the original leaves has the same log, signature and
predecessors as one that it writes afterwards. Refusing the second deletes the first, which was confirmed as saved. Refusing only the device that signed the departure would
add that loss and protect nobody, because the leaver can use another of its devices. The leaver reads nothing new either way, and an admin can hide all of its messages.

**Test.** `invitee_of_a_device_that_is_revoked_without_cut_offs_gets_no_key` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`. No test shows the choice of cut-offs. `leaver_cannot_post_with_a_copy_of_its_store` in `stale_departures.rs` beside it is expected to fail.
