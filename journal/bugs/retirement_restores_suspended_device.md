# Retiring a suspended device restored its authority

**Status:** fixed. By reading, two cases remain: a group whose roster never got the suspension, and a member that takes the handover before the primary's cut-offs arrive.

**Found by** reading 420ce23b, which caused it; reproduced in the simulated network.

**Symptom.** A user retired a thief's suspended tablet instead of revoking it. The tablet handed over an invitation, and the thief's account read later messages.

**Cause.** Neither a suspension nor a retirement named cut-offs in a group, and the revocation of the linker had confirmed the tablet.

**Fix.** The primary names cut-offs in a retirement that replaces a suspension. The device's messages are still handed over, marked `late`.
Cost: an honest device's unsent invitations are void, unless the user confirms it before retiring it.

**Test.** `device_that_is_retired_during_its_suspension_admits_nobody` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
`device_that_is_retired_or_revoked_during_its_suspension_hands_over_for_a_review` beside it had expected the invitation to count, and now expects it to be void.

**Since 0.5.0,** retiring a suspended device revokes it, and the user reviews its messages. See [device-trust.md](../device-trust.md).
