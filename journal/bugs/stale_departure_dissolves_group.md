# A departure on a stale device dissolved a group

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** Every node was left or excluded, and nobody could confirm anyone.

**Cause.** The departure voided the other device's additions and kept its exclusion.

**Fix.** As for [stale_departure_expels_members](stale_departure_expels_members.md). If unannounced operations still leave no member, the leaver and the void invitees use a roster without that cut. Earlier members and mirrors never do, so a leaver that backdates additions gets none of their keys. A roster on which only a user that never joined remains is not covered.

**Test.** `unannounced_operations_that_would_empty_the_roster_stay_valid` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
