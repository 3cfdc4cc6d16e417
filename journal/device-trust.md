# Device trust from the root, and reviewed late messages

## Problem

A thief with the primary can link a device and retire it. Retirement avoided the suspension that follows the primary's revocation, so
the device kept its authority. Release 0.4.0 closed that in several steps, with three local tables: the devices that this store had retired,
those that it had revoked, and retirements that nobody had reviewed. Each step guessed whether a retired device was honest, and traded a leak for a loss:

| Guess | Result |
|---|---|
| Confirm every retired device in a revocation | A thief's device invited an accomplice, who read later messages. |
| Confirm only those that this store retired | An honest tablet's unsent messages reached nobody, an unrelated revocation dropped its invitee, and a restarted group refused its history. |
| Take a retired device's operations as suspensions | A thief's device suspended members. |

Four further cases were known only from the code. All four failed when they were first run (`handover/device_trust.rs`): in three a member showed the
thief's message, and in the fourth the thief's device admitted the recovered phone.

A receiver also declined every message beyond a cut-off. An honest one and a backdated one have the same bytes, so no rule can accept only the first.

## Decision

Trust is a function of the root: revoking a primary revokes the retired devices for which it vouched, unless a primary that is not revoked signed their retirement.
That alone strands more honest messages, so messages beyond a cut-off are stored without effect, and a user with present authority decides.

The options below were compared by argument unless a result is given.

| Question | Option | Effect |
|---|---|---|
| A retired device of a revoked primary | Suspend it | The root has no way from `Retired` to `Suspended`, and a confirmation would give a discarded device keys again. |
| | Revoke it (chosen) | No format change. Its unsent messages need one decision. Its unsent invitations and exclusions are dropped, so it lists those exclusions. |
| A retirement that is copied from a group | `RetireDevice` | It would count as the present primary's decision. |
| | `AdoptDevice` (chosen) | An honest retirement that only a group holds then needs a review too. |
| A retirement during a suspension by 0.4.0 | Trust it, because the present primary signed it | The code that named its cut-offs is gone, so a group that lacked them would trust it for good. |
| | Ignore it (chosen) | The upgrade revokes that device, as a retirement would now. |
| A device that claimed the primary role | Suspend it with its linker | It was shown as a possible thief's, although only the phrase makes a primary. |
| | The user key vouches for it (chosen) | A thief with the phrase controls the user anyway. |
| The operation for **Keep** | `Witness`, without its limit for admins and authors | A roster does not know a log's author. A demotion does not cut witnesses, and a new removal would spend its two witnesses on earlier decisions. |
| | `KeepOwnMessages` and the admin's `KeepMessages` (chosen) | Both show a prefix, so ids and order stay. The node checks the log's author. |
| An admin declines | Name a prefix | A later **Keep** would show the declined messages before it, and the excluded member could ask again with each message. |
| | Dismiss the membership (chosen) | It is final, and deletes nothing. |
| The receipt for stored, undecided messages | Complete | A member that leaves passes on no log of which it has accepted nothing, so the only copy could go. |
| | Without late entries (chosen) | The sender repeats the offer at each removal check, as it did when they were declined. That also delivers the files after a **Keep**. |
| Asking about the lost phone | A local flag | It would be lost with a restore, and differ between devices. |
| | A former primary without a later confirmation (chosen) | It needs no new state. |

The bound of 4 MiB applies to each membership, and so also to a user's revoked devices together, because a stolen primary can certify any number of them.
It bounds a handover. What members then replicate among themselves falls under the quota of its author.

## A departure with undecided messages

A user that has left lists no late messages, and a direct conversation refused the admin's list, so nobody listed them there. Leaving now fails while the user lists one,
in groups too, because only that user knows whether its device was stolen. That alone misses a device that reconnects after the departure, so the partner,
which the roster makes an admin, decides on those. Its list covers every group of the conversation.

## A second fault

A witness counted by its sequence alone. By the code, a modified client could name a high sequence of its own log before its removal, and every later message would be
shown once handovers stored it. A prefix that a removed party named now counts only if the entry with its hash is stored.

## A revocation after the membership

A former member appends no `RevokeDevice`, so the roster never learned of it. After an exclusion, members applied the revoked device's deletions as an excluded member's.
After a departure, its messages waited for cut-offs for ever (`handover/former_users.rs`).

| Question | Option | Effect |
|---|---|---|
| How do members learn of it? | The receiver declines that device's logs | Its unsent messages are never listed. |
| | The receiver copies the sender's certificate (chosen) | It ends an epoch, so the copies are limited to 64 per user. |
| Which cut-off applies after a departure? | Zero | Every earlier message of the device is marked late. |
| | That of a departure by a device that is not revoked | Built first. The leaver's later revocation removed the cut-off, and the stored deletion erased its target. |
| | The earliest of all departures (chosen) | It also outlasts a return, at which the primary names heads that include undecided messages. |

That left a device that presents its earlier certificate, as an unmodified one does until it learns of its revocation. A member without the user's root took it for live and applied its deletions
(`former_member_reports_a_revocation_before_the_revoked_device_deletes_a_message`).

| Option, compared by argument | Effect |
|---|---|
| Apply no deletion by a former member | A former member could no longer delete its own messages. |
| Members watch the roots of former members | The subscriptions show a relay who was in a group. |
| The user's live devices report the revocation in their `Hello` (chosen) | A certificate needs no key, so a recovered device can report too. Each one ends an epoch in each former group. |

The first version made a member refuse the additions of the revoked device that it had not seen, although the departure's cut-offs covered them
(`recovered_device_delivers_a_departure_without_voiding_additions`). An exclusion, or a departure by a device that is not revoked, now bounds additions as a revocation's cut-offs do.

One limit remains, by the code and without a test. A copied revocation under a later delegation bars the user's unconfirmed devices, and a former member cannot confirm one. After an exclusion, their deletions then have no effect.
