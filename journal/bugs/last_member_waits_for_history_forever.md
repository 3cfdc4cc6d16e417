# The invitee of a leaver waited for a history that it had

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** `waiting_for` stayed `history` while the user was the only member.

**Cause:** only a sync on the data channel ended that wait, and no other node had one.

**Fix:** if no other device on the roster has joined, a complete handover ends the wait. So does a session with a leaver that has nothing to hand over.
A first attempt counted that as the first sync. A recovered admin then named cut-offs from an excluded member's stale copy, which voided an addition.

**Test:** `invitee_of_a_leaver_awaits_no_history_after_the_handover`.
