# Handing over before deleting

A leaver has since stopped deleting unasked: [leaving](leaving.md).

## Problem

At `f8e484f` a leaver delivered only its own newest message log, and deleted the group after any receipt. A removed mirror delivered nothing.
With real processes:

| Sequence | Lost before | Now |
|---|--:|--:|
| Leaving while the only other member fetches history | 284 of 300 | 0 |
| The member that took a leaver's message leaves too | 1 of 1 | 0 |
| Leaving after the data directory was copied, which starts a second log | 1 of 2 | 0 |
| A leaver's own epoch is sealed to no member, because it had deleted the logs that name their devices | 1 of 1 | 0 |
| The mirror that took a leaver's message is replaced | 1 of 1 | 0 |

The first row needed logs to be prefixes again. With the handover alone it still lost 284, because the receiver's head stood for a suffix.

## Finding what the receiver lacks

Options without a figure were rejected by argument and never built.

| Option | Outcome |
|---|---|
| Stay a member until everything is confirmed | Delays the rekey, and fails when the user leaves on another device. It was used for attachments, for at most 10 minutes, and is gone. |
| Offer the hashes at head, -1, -2, -4, ...; the receiver names the newest match | A receiver with 40 of 300 entries matches nothing, so a link that carries fewer than 44 per connection never progresses |
| Offer the head; a receiver that is behind answers with its own blinded head | Chosen. One hash per log, an exact resumption, and the answer names nothing beyond the offer |

Files travel in the mirror's sealed form, so one code path serves members and mirrors at either end. At first a leaver omitted its files that
had a keeper. That keeper may be a dead mirror, so it now offers all of them.

## Whose receipt counts

Any active device of another user was not enough. In `leaver_purges_message_confirmed_by_revoked_device.ron` the receiver has been revoked in
another partition, and a stolen device passes nothing on. A linked device's receipt therefore needs a second one. Losing a primary device
together with the only copy still loses it, as for any sole holder.

A primary can be revoked too, by another device of its user that claims the role. At first a second receipt from that primary, 10 minutes later by
the wall clock, sufficed. A longer partition still lost the message, so the leaver now waits for a second device or a mirror. With a partner whose
second device is never online, it keeps its hidden copy until the user discards it. No rule of receipts covers a recovery that the leaver has not
seen: it can revoke every device that confirmed. Only never purging, or a handover by revoked devices, would.

A receiver may also be excluded concurrently, so excluded members hand over too. Two users who leave at once never see each other's departure,
because each refuses the other; `GroupEmpty` ends their wait.

## What testing found

| Finding | Fix |
|---|---|
| A handover and an ordinary download shared one partial file. The second to finish replaced the complete file with one that had holes | A transfer that finds a durable copy drops its own |
| 2 of 2,000 random sequences: two devices of an admin each appended a departure. Members refuse the second, and with it the start of that device's epoch, so its messages stayed unreadable | The receiver records the epoch under a digest that is never safe |
| 7 of 2,000, with exclusions added: a leaver never purged, because at first only the epochs of authors without a cut-off were recorded | Any epoch is recorded, up to 256 per group; 0 of 2,000 fail |
| A mirror that was removed and added again under the same admission wrote its membership log from the start | The ids of deleted own logs are kept, and writing one starts a generation |
| A full relay announced its refusal, confirmed 41 posts and then evicted them without another announcement | A full peer's receipt for a public topic does not count |

## Cost

On the simulated network, an idle device exchanges 13 kB an hour with its relay, and so does a leaver that waits alone. While two leavers are
online and no member is, the router keeps pairing them, and each exchanges 248 kB an hour.
