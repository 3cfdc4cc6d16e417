# An appointed invitee blocks the succession

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** a second admin invites a user and appoints it. That user never joins. The founder demotes the second admin (with
--exclude: excludes it) and later leaves. With --control the invitee is not appointed. Result: the absent invitee is the only
admin after 75 s, in 2 of 2 runs and 1 of 1 with --exclude. A regression since 4d696d3, which passes; fc745e9 fails too.

**Cause:** By reading: update_pending_invitees in crates/shardfeed-core/src/group/replay.rs lets only the appointer name an
appointed invitee as not joined, so it ignores the founder's pending_invitees, and the absent invitee counts as an active admin.

**Fix:** A resigning admin repeats the appointment of an absent invitee whose appointer is no admin, and can then name it.
A first fix let any admin name it, which [split groups between builds](succession_splits_group_between_releases.md).

**Test:** `member_succeeds_an_invitee_whose_appointer_is_no_admin` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`;
`tests/reproductions/fixed/appointed_invitee_blocks_succession.py`.
