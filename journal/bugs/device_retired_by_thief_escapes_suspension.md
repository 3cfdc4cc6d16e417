# A device that a thief retired escaped the suspension

**Status:** fixed in groups. Its public entries stay valid until the user revokes it.

**Found by** an independent check of the fixes for devices at 420ce23b, by a model that wrote none of the code.

**Symptom.** A thief linked a tablet and retired it. After the phone's revocation, members took the tablet's handover, and its invitation admitted the thief's account.

**Cause.** A retired device is not suspended, and the revocation confirmed every device with a log in the group. Since 420ce23b a handover also trusted a retired device that it had not confirmed.

**Fix.** A revocation confirms the devices that the user retired on the revoking device, and no other retired one that another device linked. Requiring a revoked linker did not suffice: an earlier revocation of a third device confirmed the thief's. A handover trusts a retired sender beyond its cut-off only if
it was suspended first, and a member takes no notice from one that has cut-offs. An exclusion in its handover is a suspension, which an admin can lift.
Cost: an honest device that the lost phone had retired, and that has not handed over before the new primary's first revocation, keeps its unsent messages to itself. Retiring it again before the revocation avoids that.

**Test.** `tests/reproductions/fixed/device_retired_by_thief_escapes_suspension.py`, and `device_retired_by_thief_admits_nobody_after_an_unrelated_revocation` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
