# Revocation without withdrawal

## Problem

A revocation cut each log where the primary's copy ended. A primary with a stale view thereby hid honest posts that
followers had already shown, never reached groups that it had not heard of, and left a thief's linked devices live.

## Decisions

The options were compared by argument. Only the chosen ones were built.

| Question | Option | Effect |
|---|---|---|
| Entries beyond a cut-off | Wait until the primary is up to date | It can never know that, and the thief writes meanwhile. |
| | Store them as late (chosen) | A peer that showed one keeps showing it. Peers differ until the user decides, so convergence is checked on the prefix that is not late. |
| Where a review is recorded | A log of any live device | Followers would need one more log per user, and two devices can decide differently. |
| | The root's device table (chosen) | It reuses the proofs and the fork settlement of cut-offs. Keeping needs the primary. |
| Devices that a stolen primary linked | Revoke them | It also revoked the user's own laptop, irreversibly. |
| | A reversible status (chosen) | It replaces the warning described in [recovery.md](recovery.md). |
| Settings between devices that never meet | The own-devices group's epoch key | It needs a mirror, and a recovered device has no such key. |
| | Seal each keyring entry to up to 8 live devices (chosen) | One envelope per device and change. A revoked device is simply left out. |
| Groups that the primary never heard of | Members subscribe to every member's root | The subscriptions show the roster to a relay. |
| | An inviter and its invitee watch each other's root, and the primary reads unknown groups from the revoked device's keyring (chosen) | One subscription per invitation that involved a secondary device. |

A revoked device could also use up its user's quota so that relays refused the revocation. A user with a revoked device now has a second
quota that this device cannot use.

## Late operations

Only posts were listed at first. With real processes, a late unfollow, deletion or departure stayed in force on the nodes that had seen it before the
revocation and on no others, while all reported `synced`.

| Operation | Option | Effect |
|---|---|---|
| Setting | Recompute the registers from the valid entries | A revocation would undo what the user had done on their own phone and seen on a tablet. Undoing a follow deletes logs. |
| | Repeat only the registers from late keyring entries | It misses those that arrived through the own-devices group, and needs each register's origin. |
| | Each device repeats all registers once per revocation (chosen) | One snapshot per device. It also heals devices that had already diverged. |
| Deletion | Apply it everywhere | A thief erases every post after the revocation. |
| | Keep erased payloads until no revocation can arrive | That time never comes. |
| | Undo it by restoring the payload in place | It keeps the id, but needs a new record that can itself be late, and every index would have to take an entry back. |
| | Undo it by publishing the content again (chosen) | No new format. Replies and likes stay with the old id. |
| Departure | Always void | A device may have purged the group, and the register of a departure never moves back. |
| | Final once a live device has it as a setting, otherwise void (chosen) | The devices and the roster agree in all 32 orders of `arrival_order.rs`. |

Keeping a post extends a cut-off, which used to apply the unlisted deletions before it. It is now refused until they are decided.
