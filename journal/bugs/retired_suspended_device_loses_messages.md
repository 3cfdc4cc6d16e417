# A device that was retired during its suspension lost its messages

**Status:** fixed.

**Found by** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom.** A user revoked a lost phone, which suspended the tablet, and retired the tablet without confirming it. The tablet's unsent group messages were declined for good.

**Cause.** Members took any removal on the roster other than a retirement for a revocation, also the suspension. The primary copied no retirement after a suspension.

**Fix.** A retirement under the same or a later delegation replaces a suspension, on the roster and in the certificate of a handover. The primary copies it. Cost: one more rekey per group.

**Test.** `device_that_is_retired_or_revoked_during_its_suspension_hands_over_for_a_review` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.

**Since 0.5.0,** retiring a suspended device revokes it, and the user reviews its messages. See [device-trust.md](../device-trust.md).
