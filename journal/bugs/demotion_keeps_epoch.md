# A demotion started no epoch

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** The invitee of an admin that was demoted concurrently was on no roster, and read later messages.

**Cause.** The removal digest omitted demotions, liftings and void additions.

**Fix.** It covers them by operation id. A digest of the lost users would repeat when a user returns and is lost again, and so make a leaked key safe. A stored group is reviewed again before its first write. Each demotion, lifting and void operation costs an epoch and new receipts.

**Test.** `invitee_of_a_demoted_admin_reads_no_later_message` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`. The property `user_that_a_roster_lost_holds_no_safe_epoch` in `shardfeed-core`, and `tests/reproductions/fixed/upgrade_keeps_rosters.py` for data of release 0.3.0.
