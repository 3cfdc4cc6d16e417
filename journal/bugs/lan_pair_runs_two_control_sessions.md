# Two neighbours ran two control sessions for one change

**Status:** fixed.

**Found by** a change of the handshake's feature bits, which made `new_epoch_takes_at_most_two_control_sessions_per_member_of_a_lan` fail.

**Symptom.** That test passed only by its seed. With seeds 0 to 29, a new epoch took 20 to 26 sessions among 12 members, and 20 seeds exceeded the limit of 22.

**Cause.** The link session and the router each opened a circuit between the same two devices. Only a relay skipped the second one.

**Fix.** No node opens a direct circuit while one of that channel uses the link. The comparison is repeated after 4 s. The same seeds take 14 to 18 sessions.

**Test.** The same test, now with eight seeds.
