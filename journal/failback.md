# Leaving a relay and returning to it

## Problem

Credit limits what a failover loses to the open grants. By reading, three things remained:

| Case | What happened |
|---|---|
| The relay hangs | A device tested a silent link only while its session was not synced. One that waited only for its groups noticed at its next keepalive, up to 10 s later, plus the stall timeout. |
| The relay returns | All of its devices redial within 2 to 8 s. Each dropped the sibling at the handshake, and then waited for admission at a cold relay. |
| The relay flaps | Devices returned 10 to 20 s after each failure, and paid for another failover. |

## Options for the return

Only the chosen one was built.

| Option | Why not |
|---|---|
| Keep both links until the relay has admitted the device | The new session pulls at once, under the credit of the other relay. Each link also costs memory on both. |
| Stay until the catch-up ends | The second uplink would be idle when it is needed. |
| A busy flag in the handshake, and random retries | 4,000 devices that retry every second cost half a core in handshakes. |
| **A delay in the handshake's spare four bits** | Chosen. A device dials at most twice, and one without a sibling never waits. |

The relay allocates 2 ms to each dial, which is below the rate that it [admits](relay-threads.md#admission-on-four-cores), and adds time for the links that already wait.
The failback delay doubles after each return whose link lasted under 60 s. A device tests the link whenever it has an open claim or a request for credit.

## Results

| Simulated test | Without the change | With it |
|---|---|---|
| 40 devices, 250 ms per dial | 31 return in one second | At most 8 per second, and each always has a relay |
| A relay that fails every 20 s for 10 minutes | 28 returns | At most 6 |
| A metering relay hangs while a device waits for its backlog | The device has no sibling after 5 s | It has one |

The lab's failovers were not timed with and without this change: 200 devices per relay are too few for a delay of 1 s.

## Most devices do not move

In `valley-storm` at 8,000 devices, 3,600 of them dialled the surviving relay within seconds. Its inbound link was full for 12 s, 58 MB of that were session tables, and 262 MB of uplink went unused.

| Change | Why |
|---|---|
| A [standby](../docs/protocol/link.md#failover) becomes the parent | Its relay already has a port for each of the user's groups, and a session for each follow. |
| The lowest key dials first | Otherwise nothing is gained if a user's devices share one relay. Only a phone that has had a relay is waited for. |
| A standby must be in every group | Anyone can claim to share public topics. The peer key does not identify a user's device, and preloaded devices have no group of their own. |
| The deferral ends | Directory messages need the device's own link. It lasts 20 to 40 s, and longer while the standby's relay meters, unless [a call needs that link](bugs/standby_delays_search_for_people.md). |
| [Short ids](../docs/protocol/session.md#the-table) for follows | 9 bytes for each instead of 36. A first connection with 300 follows sends under 6 kB of session frames, without the tags of groups. |

`valley-storm-400`, at load averages of 160 to 310 on 32 cores, so trust the bytes. The two changes were not run separately.

| The surviving relay | Before | With both, three runs |
|---|--:|--:|
| Inbound session frames | 2.86 MB | 0.35, 0.43 MB; not recorded |
| Uplink in its worst 4 s after the crash, of 312 kB/s | 146 kB/s | 268, 216, 281 kB/s |
| Long backlogs, p99 | 74.5 s | 71.6, 74.5, 68.5 s |
| Short backlogs, p99 | 45.5 s | 39.2, 42.9, 37.2 s |
| Repeated bytes that it sent | 1.0 MB | 2.1, 1.5 MB; not recorded |

In a traced run, two users' devices received 1 MB of the repeated bytes, at the time of the joins. At 8,000 devices, together with changes to the relay's processor time, the survivor's inbound session frames fell from 60 to 7 MB,
and its uplink was 96% busy instead of 72%.

| Not built | Why |
|---|---|
| Weights and one digest in place of the first advertisements | It saves 2.2 kB per move, and needs a second kind of audit. Buckets save nothing when half of the topics differ. |
| Holding small records for 100 ms | Of a relay's 30,000 records in a storm, 8,000 followed another on their link within that time. Merging all would save 1% of the bytes, and delay grants and fetches. |
| Returning only between fetches | A device behind a standby starts no fetch of its own. |
| Fewer labels and fills after a return | A restarted relay still asks its devices for fills: 53 MB inbound at 8,000 devices. |

An unchanged reconnection between two phones takes 397 B, and 407 B after a restart (`shardfeed-lab bench reconnect`). One to a relay also carries its info, with about 85 B per address and 7 B per relay, and was not measured.
