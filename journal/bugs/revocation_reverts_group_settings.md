# A revocation reverted a group's settings

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A reset link worked again, and the name and the restriction of posting were undone.

**Cause.** Beyond a cut-off, only exclusions, demotions and hiding stayed in force.

**Fix.** Link resets, closed requests and restrictions of posting stay in force too, and so does a renaming that its own user cut. Operations of earlier releases keep their meaning.

**Test.** `settings_by_a_lost_device_outlast_its_revocation` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`.
