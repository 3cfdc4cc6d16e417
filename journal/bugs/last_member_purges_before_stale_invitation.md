# The last member deleted messages that the invitee of its stale device needed

**Status:** fixed for the last member's own devices. No fix exists for what only a mirror or another leaver holds. The invitee is told so.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** The last member left on one device and deleted the messages there. An offline device of that user had invited someone, who continued the group without them.

**Cause.** A device purged as soon as it held the departure. Only the devices that take part in the session that appends it have shown their additions by then.

**Fix:** [leaving deletes nothing](../leaving.md), and a device that has deleted the chat keeps its hidden copy until a member has it. It hands over to a user that another
device of its user invited. Release 0.4.0 instead waited for a report from each of those devices.

**What stays open:** for a mirror or another leaver, the invitation follows its author's departure and is void. They cannot tell it from one that a former member
signs later from a restored store, so serving the invitee would give any last leaver messages that it never received (P3). The other leaver would also have to keep its copy
until every device of every other user has reported.

In an attempt, a mirror used the fallback roster if all void additions were by the user of the last departure. The mirror's test then got its message, and no other
test of groups failed; the other leaver's still lacked it. That pass is itself the leak: the test invites after the mirror has stored the departure, so a departed user
obtains messages that it never received by inviting a second account. It was not kept.

**What the invitee sees:** once it holds the departure that emptied the group, its chat has the event `ended`: "The group had ended; earlier messages may be missing."
That departure arrives at a removal check of its device, in the test after more than a minute and within two hours.

Without a mirror it did not arrive in three simulated days. The other leaver, on the same relay, answers each removal check of that device first, which ends the check, and it refuses the invitee without
a notice. The invitee then lists that leaver as a member and shows no event. Commit `43cd5111` continued the check for up to 4 sessions, which alone was not enough, and let a leaver send the invitee
the later departures, appointments and epochs. The test then passed. It was reverted, because a review by a model showed that it breaks P3: a former member, or the thief of a revoked device, can backdate an invitation
for a second account and so read log ids, sequence numbers and roster changes that followed the removal.

The leaver's `Hello` already says that it has left. The invitee now records that, and shows the event once its inviter has left and every other earlier member on its roster has said so and refused it.
No node sends anything new. The invitee still lists that leaver as a member.

**Test:** `last_member_keeps_its_messages_for_the_invitee_of_a_stale_device`, its variant for a mirrored group, and
`last_members_devices_serve_an_invitee_without_having_been_online_together`. For the notice, `invitee_of_a_stale_device_is_told_that_a_group_without_a_mirror_had_ended`
and its variant for a mirrored group.
