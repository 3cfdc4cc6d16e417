# The last member deleted messages that the invitee of its stale device needed

**Status:** fixed for the last member's own devices in a group without a mirror. Open with a mirror, and for another user who leaves concurrently.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** The last member left on one device and deleted the messages there. An offline device of that user had invited someone, who continued the group without them.

**Cause.** A device purged as soon as it held the departure. Only the devices that take part in the session that appends it have shown their additions by then.

**Fix.** Each device keeps its hidden copy until every other live device with a log in the group has sent `GroupEmpty`. It hands over to a user that one of them invited.

**Cost and limits.** A last member with an absent device keeps the hidden messages until that device connects, is removed, or the user discards the group.
With a mirror the devices may never be online together, and the mirror deletes the group, so they do not wait there.

**Test.** `last_member_keeps_its_messages_for_the_invitee_of_a_stale_device` and `last_member_purges_once_its_absent_device_is_retired`.
`last_member_of_a_mirrored_group_keeps_its_messages_for_the_invitee_of_a_stale_device` is expected to fail.
