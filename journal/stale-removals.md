# Removals from a stale view

## Problem

A removal names cut-offs from what its author holds, and everything beyond them was void. With real processes, an admin who had been
offline hid 20 of 20 messages that a member had read. Revoking a phone, or leaving from a second device, voided the phone's exclusion, and the
excluded member read 10 of 10 later messages. Leaving deleted 5 of 5 unsent messages. All of these counts are now 0.

Except where a figure is named, the options below were rejected by argument and never built.

## Messages beyond a cut-off

| Option | Outcome |
|---|---|
| Show everything that is stored | An excluded member keeps posting through any member that has not heard of it. |
| Each device keeps what it has shown | Nothing is withdrawn, but members disagree for good. |
| The same, and each such device writes a witness at once | Excluding an active spammer makes every online member announce a membership log. |
| The same, after a random delay, unless another witness covers it | Chosen. |

A device accepts what it had stored, not only what it could decrypt. Otherwise a message that only a mirror had confirmed would be lost.
A witness names no removal: a device's n-th witness counts if the group has n removals, which is the same bound and needs no choice when several apply.

## Operations beyond a cut-off

The first idea was to exempt exclusions from cuts. A removed admin could then exclude its remover's inviter with cut-offs at zero, which voids the remover and
with it the removal. Suspensions are therefore applied after the conflicts are settled, and cut nothing that the remover had seen.

A lift names removals by id. Naming a user would have let an admin lift in advance, and would have covered that user's next lost phone.
Lifts are collected from an empty set upward, so a suspended admin cannot lift its own suspension. The price is that a stolen device of a senior admin can also
suspend the admin who lifted it; the graph cannot tell that from the honest case, and the device's user lifts instead.

A property test found that a founder could leave and then suspend anyone while naming its own departure as a predecessor. Such an operation raced with nothing and stays void.

A former member used to rejoin when it learned that its remover was removed. A stale admin then readmitted it, so now only a lift or an invitation does.

The simulation found three notices that did not convince their target, in 400 seeds: one signed by an automatic successor, and two to a device that had
itself copied the signer's revocation and so counted as its remover.

## Unsent data of a leaver

Staying a member until everything is confirmed fails when the user leaves on another device, because the departure is then recorded first. Messages therefore travel in the
leaver's control sessions. Files need the data channel, so only a leaver with an attachment that nobody keeps stays a member, for at most 10 minutes of contact.
The [handover](handover.md) later replaced both.

## The lost notice

A member closed a refused session as failed, which discards queued messages, as soon as the peer's verdict arrived. If its own verdict was still queued, the peer never
got it, stayed subscribed, and cut off the members behind it. Each side now acknowledges the other's verdict, and applies a refusal only when the session ends.

## Joining through a removed party

The simulation added a mirror after an exclusion. The excluded member admitted it with an old roster, and the mirror then witnessed 14 messages
that were written after every member knew of the exclusion. A new member or a new device can do the same.

| Option | Outcome |
|---|---|
| Ignore a witness whose addition follows the removal | A new member has shown the messages, so members would disagree. It does not cover new devices. |
| Join only with the inviter's operations | Nobody could join while the inviter is offline. |
| The invitation names the removed parties | Chosen. At most 192 bytes of tags. It does not cover a removal after the invitation, or another admin's exclusion before a recovery. |

## Two primaries

When one of two concurrent primaries revokes the other, the revoked one can have the best root, and members refused every certificate from that root.
Accepting certificates under an equal delegation would let the revoked device admit others. Extending the revoker's chain until it wins is a race, and
impossible under a lower delegation. Each device therefore keeps its last certificate from every former primary.
