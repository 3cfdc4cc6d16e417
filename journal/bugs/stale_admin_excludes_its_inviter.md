# A stale admin that excludes its inviter stays `joining`

**Status:** fixed while both devices of the admin are online. The user does not join again: the exclusion voids the invitation, so the group has no member left.

**Found by** the simulation, seed 9121. It also fails at 0fe6f77.

**Symptom.** An admin leaves on one device, and the only other member succeeds it. The admin's second device, which knows nothing of that, excludes the member, and accepts a new invitation that the member makes at the same moment.
The second device stays `joining`, and the member becomes `excluded`.

**Cause.** The device moves to the new admission while its roster holds the exclusion, which voids that admission's addition. It answers its inviter as removed and its sibling as unknown, so nobody admits it, and it does not return to the earlier admission.

Only this device holds the exclusion, and it refused its sibling, which therefore never got the operation. The sibling stayed `joining` too, or became a member on a roster without it.

**Fix.** A joining device sends the membership entries, and no key, to an unbarred device of its own user that claims membership in the same void admission and lacks this device's exclusion of an inviter.
Both then hold the same operations, refuse each other with the proof, and become `excluded`.

**Limits.** The device needs its sibling's refusal, so it stays `joining` while that one is offline. A removal check that the excluded inviter answers makes a device `joining` again until the next refusal by its sibling.

**Failed attempt.** A joining device became `excluded` when its own roster had no member and voided its addition. The sibling stayed a member, so the script still failed.

**Test.** `devices_agree_after_a_stale_admin_excluded_its_inviter` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`, and the lab's pinned script `stale_admin_excludes_its_inviter.ron`.
