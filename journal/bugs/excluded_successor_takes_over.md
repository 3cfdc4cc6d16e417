# An excluded member returned as a successor

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** A stale device appointed an excluded member, who excluded its remover and so voided its own exclusion.

**Cause.** The departure voided the remover's appointment, and any target that removed the author of its suspension overruled it.

**Fix.** The departure [keeps announced operations](stale_departure_expels_members.md). A target overrules only an exclusion in whose causal past it was an admin. Two admins that were appointed concurrently and exclude each other therefore both lose their membership.

**Test.** `excluded_successor_does_not_take_over` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`. `excluded_member_does_not_return_by_excluding_its_remover_after_a_stale_appointment` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`.
