# A rebuild readmitted an excluded member

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After one flipped bit in its exclusion, the admin listed the excluded user again, who read its next message.

**Cause.** The roster was computed from the salvaged prefix of the membership logs, and nothing recorded that a removal was gone.

**Fix.** Each review saves the group's removals as a value, which `store.keys` covers. After a rebuild, a removal without its operation keeps its party refused and makes all held epochs unsafe until the operation returns. An admin repeats its user's own exclusions, because they may exist nowhere else. A relay that is upgraded saves a group's removals only at its next review.

**Test.** `exclusion_outlasts_damage_to_its_operation` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
