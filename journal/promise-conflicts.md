# Three promises that the code cannot meet in their stronger form

Each follows from reading the code and from the argument given. No change was built for them.

## "Every write succeeds offline", and a restored primary

Posts, messages, follows, blocks and settings succeed offline after a restore. Only linking, retiring, revoking and confirming a device, and claiming the primary role, are refused with `not_synced`
until the root is compared with a peer's, or for a minute after a peer is reached.

The root is one chain. A backup looks the same whether or not its original appended an entry afterwards, so the restored device has three choices:

| Choice | Result |
|---|---|
| Append at once | If the original appended too, the root forks and every follower flags the user. A restore is promised not to fork. |
| Confirm the call and append later | The device reports a revocation that is not in force. Until then it seals settings and messages under keys that the revoked device has. |
| Refuse | The caller repeats the call when a peer is in reach. No other node could have learned of the change earlier. |

## "Only the common prefix is shown", and the branches of operations and settings

No list shows an entry of a branch, and the fork is flagged. Membership operations and settings on branches still apply. If they did not, any admin's device could withdraw
an exclusion or a revocation, and all that rests on its additions, by signing a second entry at an early sequence. An undetected rollback would do the same by accident. Members
would drop off unremoved and removed ones would return. Applying only one branch has that effect on the other.

## "A removed party gets nothing more", and the control channel

A removed party gets the notice of its removal. Without it, its device would go on confirming writes to a group that it has lost, and would never hand over what only it holds.

A modified client can also make members identify themselves, by proving an old epoch key and naming membership entries that they lack. A member from the other side of a partition, after
concurrent removals, sends the same. Each of the two has keys and operations that the other lacks, and must not reveal itself to a removed party, so one has to go first.
If neither did, the partition would never heal.
