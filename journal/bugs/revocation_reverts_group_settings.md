# A revocation reverted a group's settings

**Status:** open for the name and the restriction of posting.

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A reset link worked again, and the name and the restriction of posting were undone.

**Cause.** Beyond a cut-off, only exclusions, demotions and hiding stayed in force.

**Fix.** Link resets and closed requests stay in force too. Operations of earlier releases keep their meaning. Keeping renamings and restrictions was undone, because it also kept a thief's (`revoked_phone_renames_group`).

**Test.** `link_reset_by_a_lost_device_outlasts_its_revocation` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`. `settings_by_a_lost_device_outlast_its_revocation` is expected to fail.
