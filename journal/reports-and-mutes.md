# Reports, mutes and last copies

A member could not tell the admins about a message, and an admin could only hide all that a member had ever written, or exclude that member. [Messages](../docs/messages.md#reports-and-mutes) has the result.

## What carries a report

| Option | Result |
|---|---|
| An inbox message to each admin | Members learn nothing. But the relay sees one device write to all admins at once, which shows a part of the roster. It needs each admin's root, and does not arrive on a LAN without a relay. |
| A key that each admin derives from its account secret and publishes as a record | Later devices could read old reports. But every group gets an entry per admin, and nobody can report to an admin who has not been online since the appointment. |
| **A record, sealed to the keys in the certificates of the admins' devices** | Chosen. Every admitted device announces a log, and its certificate travels with that log, so no new data is needed. |

Only the last was built. Its costs: other members' devices see that someone wrote a report, and later admins and devices cannot read it.

## Mutes

A mute must stop messages, so it is an operation of the membership log and reuses the deadline of "only admins post". That alone was not enough: a device witnesses the late messages that it has shown,
its own included, so the muted member's device would have published them for everyone. A muted user is therefore no witness of its own logs.

A mute names a user and not a membership, because leaving and joining again would otherwise end it. An appointment ends it, because a later demotion would otherwise hide all that the user wrote as an admin.

The deadline is a logical clock, which a modified client chooses. Such a client can keep writing with an old clock, at an old position of the chat; the remedies are hiding its author and exclusion.

## Last copies

No node knows all holders of a file, so the warning asks who is responsible for one. A user's other device is not: it confirms a file and reports no deletion, so a phone and a laptop
could each free a file on the strength of the other's confirmation. A keeper's copy always gets the warning, because the author is told that it may free its own.
