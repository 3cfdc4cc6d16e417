# A returning member appointed itself beside an admin

**Found by** an independent check of the fixes to devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom.** A member that had been offline became an admin, although the appointed admin had joined.

**Cause.** A regression from the fix of `last_admins_leave_no_admin`. A user that one resignation named as not joined stayed so for good, and the returning member got the membership logs before that user's message log.

**Fix.** An appointment clears that state, and only its signer can name the user again. If the roster itself made an invitee the admin, a member that has missed the later join still appoints itself, as it would have before the join.

**Test.** `stale_member_does_not_succeed_an_appointed_admin` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
