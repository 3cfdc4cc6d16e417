# An unrelated revocation drops the invitee of a retired device

**Status:** fixed.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** A recovered phone joins through a stale member and revokes a laptop. A member whom a retired tablet had invited becomes `excluded` and is listed as `unconfirmed`, until an admin invites it again.

**Cause.** Every revocation by a later primary cuts each retired device of an earlier one at what that primary holds (`append_revocation`).

**Attempt.** None was built. One could confirm such a device until its linker is revoked, and name its cut-offs then. By the code, that would let a thief's device into a restarted group, which defers its cut-offs,
and would leave it confirmed if a further primary revokes the linker.

**Fix.** A revocation confirms every retired device. Whichever primary revokes its linker also revokes it by name. See [device-trust.md](../device-trust.md).

**Test.** `tests/reproductions/fixed/unrelated_revocation_drops_invitee_of_retired_device.py`.
