# A leaver deletes its messages on the receipt of a device that never returns

**Status:** fixed for a leaver that keeps the chat, which is the default.

**Found by** a review of the fix of [handover_to_revoked_device_loses_messages](handover_to_revoked_device_loses_messages.md), by a model.

**Symptom.** Every device that confirmed a handover had been revoked, which neither it nor the leaver knew. The members get the messages only when one of those
devices connects again.

**Cause.** A receipt cannot show that its sender is not revoked.

**Fix.** [Leaving deletes nothing](../leaving.md), and the leaver offers its logs again at each removal check. No fix exists for a user that deletes the chat before the revocation is known. A recovery from the phrase can revoke any device, a primary or a mirror included, in another partition. For any set of receipts there is thus a history
in which all senders are revoked and the leaver sees the same. More receipts only make that rarer, and keep a leaver's messages on its disk while members are offline.
 The messages stay on the revoked devices' disks, and those hand them over unless they are lost for good.

**Test.** `message_reaches_the_members_although_only_a_revoked_device_confirmed_it` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
