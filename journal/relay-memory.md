# A relay whose memory is smaller than the backlog

## Problem

`valley-flood` [collapsed](time-breakdown.md#after-commits-left-the-engine-thread-and-the-first-flood) at 8,000 devices, with both relays at their limit of held bytes. That run's repairs by cause were not available,
so the causes below come from reading the router and from a smaller run. Which of them dominated at full size is not known.

A relay serves the groups that it mirrors from its store, in sessions. It holds the others: those of its sibling, and by estimate about 600 MB of groups that are mirrored in other valleys.

## A smaller flood

It is `valley-flood-300` with 216 devices, which are nearly the whole of one of 22 valleys, so that channels have many ports and most groups come from afar:

| Table | Values |
|---|---|
| `population` | `members` 1600, `valleys` 22, `groups` 400, `groups_per_member` 18, `group_size_max` 250, `follows_per_member` 60, `direct_chats_per_member` 3, `public_logs_per_member` 3, `village_members` 5 |
| `topology`, `links` | `relay_valleys` 3; uplinks of 3,000 kbit/s, and a backhaul of 600 |
| `relay` | `max_held_kib` 6000, `congested_link_count` 7, `max_uplink_circuits` 819 |
| `history`, `run` | `entries_per_member` 2, `root_entries_max` 200; `duration_s` 220 |
| Events | 172 long backlogs at 10 s, 33 short ones at 50 s, a burst of 100 s, crashes of 10 s at 35 and 80 s, joins of 100 members at 60 s |

It reaches the limit and is slow, but its repairs do not multiply. A relay at the limit held 3 to 3.8 MB of its parent's fills, 1.3 to 2.7 MB of its own, 0.5 to 0.9 MB of other updates and 0.3 MB of labels.
Its memory did not fall for 100 s, because a channel is held until its last port has fetched it, and phones alternate between offers and pulls.

## Causes

| Cause | Change |
|---|---|
| A `Fetch` stayed open while its fill waited for memory, or its `InStep` was withheld. It fills the phone's claim window for 15 s. A relay with about 100 phones had 130 to 290 open fetches. | A congested relay ends it after 1 s. Outside a failover it then had 5 to 45. |
| The timeouts of waiting ports and of idle chunks ran on during congestion. The first pause of the metering dropped the held fills and repaired every waiting port. | They start when the metering stops. |
| Eviction dropped a port's labels, and a phone names each only once, so it was sent everything again. | `LabelsDropped` |
| Labels grow with ports times entries, after the admission of the fill. By calculation those of 300 ports take ten times its size. | Above 3/4 of the memory, they are dropped between fetches. |
| An evicted fill counted as failed, and a failed fill repaired all of its ports. | They queue again. Under congestion, a failure gets a second fill. |
| After an eviction of its parent's fill, a relay reported a loss. The parent refilled it at once without admission, and answered the second loss with circuits. | It declares the channel again. |
| After 16 s of waiting for memory, a relay confirmed its devices. Each then had its own base, and needed its own fill. | No `InStep` before a pinned parent's |
| Most long fills were below the limits of the size classes, and took their memory. A parent's fill needed the class without a limit, even for half an hour. | A smallest class of 16 KiB, one for channels with many ports, and a limit in the summary for the parent |
| While a parent's fill waited for memory, a device with a short backlog finished and so differed from the head. It was refilled, and then repaired by a circuit to a device with a long one: in 40 of 60 groups of a test. | No comparison of devices before a pinned parent's `InStep` |

## Measurements

One run each, at load averages of 100 to 400 on 32 cores, so bytes are more reliable than seconds. The joint bounds are 88 s and 19 s. The first seven changes were not measured one by one.

| | Before | The first seven changes | And the size classes |
|---|--:|--:|--:|
| Long backlogs, p50; p99 | 214 s; 239 s | 202 s; 226 s | 158 s; 183 s |
| Their direct chats, p99 | 87 s | 70 s | 47 s |
| Short backlogs, p50; p99 | 163 s; 194 s | 129 s; 181 s | 57 s; 120 s |
| Live entries during a catch-up, p90; p99 | 103 s; 163 s | 92 s; 157 s | 58 s; 112 s |
| From the relays; of that repeats and circuits | 112; 14.9 MB | 107; 9.6 MB | 102; 9.7 MB |
| Uplinks in use | 64%, 66% | 65%, 68% | 75%, 81% |
| Violations, unfinished devices included | 248 | 196 | 28 |

The last change in the table of causes came after these runs. So did the threshold of 3/4 for labels, and an exact time for the end of the metering.

`router/tests/fills/memory.rs` has the tests. Dropping labels from half of the memory on, as in these runs, added 10% to the bytes of `less_memory_at_a_relay_adds_no_bytes`, whose fetches have 4 KiB.

## What remains

- No run has 8,000 devices.
- Memory turns over late. If offers had a class of credit before pulls, channels would end early, and pulls would fill the uplink while further fills arrive.
- A pinned relay's publication needs the class without a limit, although the mean was 6 kB. Devices that are in step wait for it.
- The uplinks were a third idle, also while requests for credit waited. That was not traced, and the host was saturated.
