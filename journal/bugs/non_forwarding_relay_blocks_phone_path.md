# A relay that does not forward blocked a path through a phone

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Two members stopped getting messages once such a relay dialled both.

**Cause.** A relay is always the root, and both attached to it.

**Fix.** See [the same bug on a phone](metered_phone_blocks_other_path.md). Such a relay also belongs to no island or stripe.

**Test.** `groups::paths::a_node_that_does_not_forward_does_not_separate_its_neighbours`
