# Leaving deletes nothing

## Problem

Up to 0.4.0, leaving hid a chat and erased it after a [handover](handover.md). Each device therefore had to decide when its copy was dispensable, and both errors
recurred in `journal/bugs`: it erased the last copy, or it waited for ever. No rule of receipts covers a recovery that revokes every receiver
(`revoked_holder_never_returns`), and deciding that a group is empty needed reports from all of the last leaver's devices.

## Decision

A leaver keeps the chat read-only and offers its logs again at each removal check. Deleting is a separate setting.

| Question | Options | Chosen |
|---|---|---|
| Where is the deletion stored? | A flag in the group's register is overwritten by the next invitation, which can overtake it. A prototype that deleted only locally erased nothing on the other devices. | A register per admission |
| What does an earlier release's departure mean? | Migrating only stored records misses a device that gets the old setting after its upgrade. | Settings of version 2 imply an erasure when they are decoded. The empty chat stays listed, as it did, so that the user can still leave again. |
| Is a deleted chat listed while it waits? | Unlisting it, as 0.4.0 did, keeps the last member's messages on the disk unseen. | It is listed as not delivered, with **Erase now** |
| Does the last member erase without a receipt? | The app could discard after its dialog, but that is the old inference in another layer. | No. A direct conversation that the partner has left is the exception; its deletion yields to a resumption, so the resuming device keeps its copy. |
| Does a repeated offer include files? | The receiver verifies each offered file. | Only if it lacked an entry. Such an offer's receipt never counts, because the user may delete the chat while it is under way. |
| What ends the sessions between former members? | With `GroupEmpty` deleted, the router pairs them for ever; two waiting leavers exchanged 248 kB an hour each. | `GroupEmpty` stays, for mirrors and as a hint that closes a device's channel between removal checks. Ten hours after all members had left, each device sent 6.5 kB an hour on the simulated network, as it did as an idle member. |

The reports between a user's devices, their wait and their repair for 0.3.0 are gone.

## A former member's deletion

Only a handover carried its tombstone, and the user's other devices receive none, so they kept the message. A setting now carries the signed proof
(`former_members_deletion_reaches_its_users_other_device`). Letting each device sign a tombstone of its own was rejected: one that did not yet know of a revocation
would turn a thief's deletion into a valid one. A deletion on a full disk writes no setting.

## Delivery labels

A kept chat shows labels, and three were wrong (`tests/node/groups/delivery_states.rs`). The last leaver kept the receipt of a mirror that had deleted the group. A handover's
receipt confirmed no file, and no entry of an excluded user or a removed device.

A complete receipt now confirms both. In an empty group, the withdrawal is derived when the timeline is read. Calling `reset_receipts` was rejected: it would request a receipt that nobody
can give, and mark a message that never had one as sent. Former members and the user's other devices may still hold a copy, so the label is "Sent, copy unconfirmed".

## Cost

- The last member, and members that leave at the same moment, choose **Erase now** on each device.
- A leaver keeps the text of a message that its author deletes later, as an excluded member always did.
- A user that deletes the chat can still lose messages to a recovery that revokes every receiver.
