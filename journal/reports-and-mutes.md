# Reports, mutes and last copies

A member could not tell the admins about a message, and an admin could only hide all that a member had ever written, or exclude that member. [Messages](../docs/messages.md#reports-and-mutes) has the result.

## What carries a report

| Option | Result |
|---|---|
| An inbox message to each admin | Members learn nothing. But the relay sees one device write to all admins at once, which shows a part of the roster. It needs each admin's root, and does not arrive on a LAN without a relay. |
| A key that each admin derives from its account secret and publishes as a record | Later devices could read old reports. But every group gets an entry per admin, and nobody can report to an admin who has not been online since the appointment. |
| **A record, sealed to the keys in the certificates of the admins' devices** | Chosen. Every admitted device announces a log, and its certificate travels with that log, so no new data is needed. |

Only the last was built. Its costs: other members' devices see that someone wrote a report, and later admins and devices cannot read it.

A report first named only the message, so its author could replace the reported text with an edit, and a deletion removed the author too. A copy of the text in the report could be forged
by the reporter, and would outlive a deletion. The report therefore names the edit that the reporter saw, and the admin reads that signed entry. An erased entry still has its log, and so its author.

## Mutes

A mute must stop messages, so it is an operation of the membership log. It first reused the deadline of "only admins post". That alone was not enough: a device witnesses the late messages that it has shown,
its own included, so the muted member's device would have published them for everyone. A muted user is therefore no witness of its own logs.

A mute names a user and not a membership, because leaving and joining again would otherwise end it. An appointment ends it, because a later demotion would otherwise hide all that the user wrote as an admin.

The deadline was a logical clock, which a modified client chooses, so it could keep writing with an old clock. A mute now has cut-offs, like an exclusion. The cost is that an honest message
that the admin lacked is marked late, and waits for the end of the mute unless another member had shown it.
An edit has no witness, so one that the admin lacked is undone for that time. A new device lacked everything, and its mute marked the member's whole history as late and undid every edit.
It now refuses to mute before its first sync (`mute_before_the_first_sync_makes_no_history_late_and_reverts_no_edit`).

"Only admins post" keeps the clock. Its cut-offs would have to name every log of the group, which does not fit in an entry above 1,024 logs, and a message with an old clock equals one that was written
offline before the restriction. A member's own witness counts there too, twice per removal or restriction. It could name a sequence that did not exist yet, which lifted the restriction for ever;
such a prefix now counts only once its last entry is stored with the named hash.

## Last copies

No node knows all holders of a file, so the warning asks who is responsible for one. A user's other device is not: it confirms a file and reports no deletion, so a phone and a laptop
could each free a file on the strength of the other's confirmation. A keeper's copy always gets the warning, because the author is told that it may free its own.
