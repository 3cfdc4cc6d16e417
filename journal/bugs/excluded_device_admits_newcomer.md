# An excluded device admitted a newcomer

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** The newcomer became a member whose roster listed the excluded user.

**Cause.** The device held only a notice, so the roster that it passed on lacked its exclusion.

**Fix.** It [records the notice](lost_exclusion_splits_roster.md) before it answers a joiner, which then waits for a member.

**Test.** `excluded_device_admits_no_newcomer` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`. The simulation script of the same name as this file.
