# Audits after a mirror's restart

## Problem

Every member's device audited every mirror after each of its starts: one circuit per device and mirror, with two authority proofs and about 200 bytes per group.
A relay starts when it is needed most, after an outage or a crash at the peak. With 8,000 devices, mirrors raised the relays' inbound bytes from 111 to 189 MB
([time-breakdown.md](time-breakdown.md)). In a profile of one relay with 400 devices, service circuits took about 15% of the engine's thread.

The audit cannot simply go. A mirror cannot tell that its disk image was restored, and only a member can bring back a group, a key package or a file.

## Options

Only the chosen one was built.

| Option | Why not |
|---|---|
| Keep the start id while the store's incarnation is unchanged | It misses a restored image, which the refill tests use. |
| Keep it after a clean stop | An image that was taken after a clean stop looks the same, and a crash at the peak still costs every audit. |
| Neighbouring relays remember the mirror's position | A sole relay has no witness, relays restart together after a power cut, and the last commits before a crash are unwitnessed. |
| The mirror publishes an inventory per group on the control channel | Members that were offline need it too, so it must be stored for them and fetched: 40 inventories per return. |
| **The mirror numbers its answers, and publishes the last number on its disk of each earlier start** | Chosen |

The number is committed before the answer leaves, so a disk that has it has everything that the answer listed. That is one inventory for all groups of a mirror, in at most
six pairs of a start id and a number. A member asks again only if its answer is missing from that history, or if it has got a key or file since its audit.
Messages need no audit, because the group's channel compares them.

Relays send a device only the start ids, 7 bytes each as before, and a history when it asks. Sending all histories would have tripled the list at every reconnection.

## What went wrong

- Two tests delete a file reference from a stopped mirror, and relied on the audit after its start. The mirror's own check after a start now takes a charge above the
  measured size for a loss, and draws a new start id.
- The audits that remain were first moved by 90 to 180 s whenever the relay was congested. The lab's warm-up then took over 110 s instead of 18 s, and a user would have
  seen `pending` for as long. They now move by 8 to 16 s at a time while the overload lasts.
- An audit that was due while the device had no link was sent with the first link, ahead of the catch-up. It now waits for the link and for the session to be synced.

## False histories

A history was unsigned, so any relay on its way could forge one that includes every answer. Members then extended their audits, and did not compare a later true history with the same start id.

| Option | Result |
|---|---|
| Accept histories only from pinned relays | Not kept. A mirror that dials a relay is not pinned there, so all 24 members audited it after each restart in `members_ask_once_after_a_rollback_of_the_mirror_and_not_after_a_restart`. |
| Compare every later history | Not built. A device requests a history only for a new start id, so it would need one request per link. |
| Prove each number with a hash chain | Not built. It does not bind the history to the new start id, so a relay could repeat the history of the start before the rollback. |
| **The mirror's device signs the start id and the history** | Chosen. It costs 64 bytes per history, and a member keeps the device's id with each complete audit. |

## The response cache

A mirror exported a group's backlog for each member, while it encoded a user's backlog once. Exports and their planning were a quarter of the serial time in the profile above.
The cache now covers groups. A pull with a summary shares the response of a cursor pull if it lacks the same logs, which is usual for a member with writes of its own.

Extending a cached response when its topic grows was not built: a deletion would have to be told from other changes, and a group changes about four times an hour once the
uploads are over. Any change drops the topic instead.

With credit, pulls come later, so more of them follow a live entry and carry a summary. Reading the heads for those was then 27% of the storer's thread, and they are cached too.

## Results

Single runs on a machine with a load average of 40 to 130, so only the bytes and shares are comparable. The later build also has downlink credit.

| | Before (`6a41506c`) | After (`c391a77e`) |
|---|--:|--:|
| `valley-300-real`: from the relays | 30.0 MB | 29.2 MB |
| to the relays | 5.8 MB | 4.5 MB |
| circuits, both directions | 4.1 MB | 2.5 MB |
| p99 | 63.4 s | 61.4 s |
| One relay, 400 devices, 82 mirrored groups: encoding batches, share of the relay's samples | 9% | 3% |
| the relay's CPU time | 7.2 s | 5.6 s |

With `mirror_share=0` the earlier build took 61.6 s and 29.3 MB. A scenario of 300 devices has six mirrors, so it shows little of the audits' cost.
A mirror still cannot pack batches, which costs 18 bytes per entry.

Two mirrors of a group already exchanged messages, key packages and files, so nothing was added for that.

## What `valley-mirror-800` measures

Three alternating runs on a quiet machine showed almost no gain from all of this: p99 68 to 75 s before and 66 to 68 s after, against 53 s without mirrors, and 80 MB from the relays against 66 MB.

In half of that scenario, 9.3 of 44 MB were pushes, and few audits ran during the catch-up. The first guess was that pulls which a live entry causes count as live, and are pushed on. Limiting that
to four entries gained nothing (12.7 MB of pushes), and was dropped. A trace of every import then showed that 12 MB of the 12.4 MB pushed to devices were envelopes, nearly all in six inboxes.

Those are the inboxes of the six stand-ins, which are on every roster. By reading, they have no log in the preloaded history. Once a group counts as synced, which a mirror's session brings about, a founder's
other devices therefore repeat the invitation of each stand-in. Every inviter subscribes to the invitee's inbox and gets all other inviters' envelopes. The runs with a full warm-up show none of this.

The second guess was that admins' prompt audits set this off. Now only the device that added a mirror asks it ahead of a catch-up. That run took 62.6 s instead of 68.8 s, but still had 10.3 MB of pushes.

The bytes for many pending invitations of one user grew with the square of their number, until [inviters stopped replicating the inbox](invitation-uploads.md).
