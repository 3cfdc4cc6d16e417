# A rebuilt mirror waits for a lost exclusion

**Status:** fixed for damage to one copy. Open if both are damaged, if an earlier build stored the exclusion, or if it lies beyond the first 256 KiB of its log.

It is the remainder of [rebuilt_mirror_stays_active_without_syncing](rebuilt_mirror_stays_active_without_syncing.md), which has the finder, the symptom and the cause.

**Fix:** A mirror saves a batch with each membership log that brings a new removal, and a rebuild imports it like a peer's. The mirror then has the signed
exclusion for stale members. Cost: up to twice the space for membership logs, outside the group's quota, and one export of that log per removal.

**What stays open:** without any copy the mirror can prove nothing, and every epoch that a stale member knows is also known to the excluded user.
Repeated notices do not help, because only the offline admin could send one. A mirror could store a stale member's messages and serve none. That was not built: it needs a
channel that only uploads, its receipt would claim a copy that no member can fetch, and the author keeps the message anyway. Members see the mirror as `pending`
(`fixed/rebuilt_mirror_is_pending_until_exclusion_returns.py`).

**Test:** `tests/reproductions/fixed/rebuilt_mirror_restores_exclusion.py`. `tests/reproductions/open/rebuilt_mirror_waits_for_lost_exclusion.py` is expected to fail:
`mirror_damage.py` now destroys the second copy too, so that it and the scripts for a waiting mirror still lose the removal.
