# A recovered device misses a group that a retired device created

**Status:** open. It is not traced, and no fix was attempted.

**Found by** simulation seed 41009788 at cd641b12, in the check `roster`.

**Steps.** A device creates a group while it is cut off. The user recovers on another device, and the former primary retires the first device without knowing of the recovery.
The recovered device is then restored from a backup.

**Symptom.** 60 s after the network has healed, the former primary has the group and the recovered device does not.

**Test.** `recovered_device_gets_a_group_that_a_retired_device_created` in `crates/shardfeed-lab/tests/lab/simulation.rs` is expected to fail.
