# A returning member appointed itself, and could not be excluded

**Status:** fixed if it reaches a member within 10 s.

**Symptom.** A member was offline while twelve admins succeeded each other, and the last one excluded it. On its return it listed itself as an admin, and refused the removal proof.

**Cause.** It reached former admins first. Their handovers held a resignation that named the successor as not joined, and none of that successor's logs, so the member appointed itself at once.
That appointment is senior to those of the later admins. Which peer answers first depends on timing.

**Fix.** A member appoints itself only after it has been the successor for 10 s, which survives a restart. Former members also continue a removal check past unknown peers only while they hold declined data, so fewer of them wait on the channel.

A device that reaches no member cannot tell whether the successor has joined, so no delay excludes the case. It then is the known issue of a removed device whose outdated roster contradicts its removal.

**Test.** `exclusion_after_many_successive_admins_convinces_its_target` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
