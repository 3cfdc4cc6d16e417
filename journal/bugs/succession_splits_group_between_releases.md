# A succession split a group between two builds

**Status:** fixed.

**Found by** an independent check of the fixes to groups after 5727263, by a model that wrote none of the code.

**Symptom.** A demoted admin had appointed an invitee who never joined, and the founder left. A member that ran 5727263 saw no successor, kept a user whom the successor had excluded, and exchanged no message with the others.

**Cause.** The fix of `appointed_invitee_blocks_succession` changed which operations are valid, within one wire and operation version.

**Fix.** The rule of validity is that of 5727263 again. A resigning admin first repeats the appointment of an absent invitee whose appointer is no admin, and may then name it under that rule.
Cost: a group whose last admin resigned on 5727263 stays blocked, and the repetition can outweigh a concurrent demotion of that invitee.

**Test.** `only_the_last_appointer_names_an_admin_as_not_joined` in `crates/shardfeed-core/src/group/tests/conflicts.rs` fixes the rule, and
`member_succeeds_an_invitee_whose_appointer_is_no_admin` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs` shows the succession.
