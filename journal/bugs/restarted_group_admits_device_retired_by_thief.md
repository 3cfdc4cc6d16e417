# A restarted group admitted a device that a thief had retired

**Status:** fixed. It was a regression of 51162b91.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** After the recovery and the revocation, the thief's retired tablet handed an invitation into a restarted group, and the thief's account read new notes. In an unanswered direct chat, its forged message reached the partner.

**Cause.** Every retired device of the founder could hand over without a shared epoch. A restart defers its cut-offs, so they included what the tablet had handed over.

**Fix.** A device that a revocation leaves unconfirmed cannot hand over without a shared epoch until cut-offs apply to it.
Cost: an honest device that the lost phone had retired is cut off as in any other group; see `revocation_discards_messages_of_earlier_retired_device.md`.

**Test.** `tests/reproductions/fixed/restarted_group_admits_device_retired_by_thief.py`, also with `--direct`.
