# A rebuilt mirror never synced a group again

**Status:** fixed for a lost departure. A mirror that has lost an exclusion, or a departure that a new epoch followed, is `pending` and waits for a member that holds it. A [second copy](rebuilt_mirror_waits_for_lost_exclusion.md) makes that wait rare.

**Found by** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom.** One bit flipped in a departure that only the mirror held. The mirror took no new message and served none, and the members showed it as `active`.

**Cause.** A regression from the fix of `rebuild_readmits_excluded_member`, which used no earlier epoch until the lost operation returned. Nobody had it, and a mirror cannot start an epoch.

**Fix.** A mirror that lost only departures, and had got no epoch since its last removal, goes on in the members' epoch. It still refuses the leaver's control sessions and seals it no key.
In every other case a member has written the lost operation or an epoch after it, so the operation can return. Resuming there would serve the removed party. A node also copies a lost revocation again from the root that it holds.

A waiting mirror reports no epoch in its inventory, so members of every release show it as `pending`. Going on without the exclusion is what 0.3.0 did
([rebuild_readmits_excluded_member](rebuild_readmits_excluded_member.md)): the excluded user holds every key that a stale member has, and the mirror has no signed proof left to show that member.

Cost: the members list the leaver until an admin excludes it, because the departure is gone.

**Test.** `tests/reproductions/fixed/rebuilt_mirror_stays_active_without_syncing.py`, with `rebuilt_mirror_is_pending_until_exclusion_returns.py` and `rebuilt_mirror_copies_lost_revocation.py` beside it.
`tests/reproductions/open/rebuilt_mirror_waits_for_lost_exclusion.py` is expected to fail.
