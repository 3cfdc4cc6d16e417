# An earlier revocation confirmed a device that a thief had retired

**Status:** fixed in a385a4be.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** The user revoked another device before the stolen primary. The thief's retired tablet then invited the thief's account, which read new messages.

**Cause.** A revocation omitted a retired device from its confirmations only if the linker was already revoked, and a confirmation is permanent.

**Fix.** A revocation confirms no retired device that another device linked, unless the user retired it on the revoking device.
Cost: `unrelated_revocation_drops_invitee_of_retired_device.md`.

**Test.** `device_retired_by_thief_admits_nobody_after_an_unrelated_revocation` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
