# A stale admin that excludes its inviter stays `joining`

**Status:** open. No fix was attempted.

**Found by** the simulation, seed 9121. It also fails at 0fe6f77.

**Symptom.** An admin leaves on one device, and the only other member succeeds it. The admin's second device, which knows nothing of that, excludes the member, and accepts a new invitation that the member makes at the same moment.
The second device stays `joining`, and the member becomes `excluded`.

**Cause.** The device moves to the new admission while its roster holds the exclusion, which voids that admission's addition. It answers its inviter as removed and its sibling as unknown, so nobody admits it, and it does not return to the earlier admission.

**Test.** `stale_admin_joins_again_after_it_excluded_its_inviter` in `crates/shardfeed-lab/tests/lab/simulation.rs` is expected to fail.
