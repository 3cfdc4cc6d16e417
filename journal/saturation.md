# Catch-up when the relays are saturated

At f8e484f, `valley-rejoin` took more than twice its bound, and `valley-storm` collapsed. Every figure here is one run on virtual
machines that share their hosts with other work, so differences below 10% mean little. A run takes six minutes, and most rows
therefore hold several changes: no row isolates one.

## Prototypes

Switches on f8e484f, `valley-rejoin` with seed 77031, sixteen 8-core machines.

| Change, added to those above | p99 | Down | Up |
|---|--:|--:|--:|
| None | 121 s | 1,291 MB | 302 MB |
| Chunk ids, no expiry, no collector, no merging, every fetch claimed | 112 s | 1,267 MB | 210 MB |
| Phones push no backlog back | 113 s | 1,250 MB | 78 MB |
| No multicast of backlog, equal weights, a claim wait of 90 s | 110 s | 1,000 MB | 71 MB |
| Offers village by village | 137 s | 1,008 MB | 114 MB |
| The same with a claim wait of 30 s | 102 s | 991 MB | 99 MB |

## `valley-rejoin`, seed 77031, bound 55 s

| Change, added to those above | Device hosts | p99 | Down | Repeats |
|---|---|--:|--:|--:|
| f8e484f | 11 of 8 cores | 129 s | 1,474 MB | |
| Chunk ids, no expiry, stripes; collector, gathering, first receiver and second delta deleted | the same | 102 s | 1,218 MB | 193 MB |
| One waiter takes over a slow claim; hearsay is not pushed; waits count against the claim window | the same | 102 s | 1,078 MB | 80 MB |
| Claims wait 30 s under congestion; refused bases try other sources | 12 of 8 | 116 s | 1,180 MB | 203 MB |
| Bases adopted from the LAN; merged deltas chosen by bytes; forwarding phones name chunks; admission queue | 12 of 8 | 123 s | 1,095 MB | 71 MB |
| The same code | 18 of 8 | 98 s | 1,055 MB | 83 MB |
| Waits no longer count against the window | 22 of 4 | 94 s | 1,086 MB | 82 MB |
| Probes on the oldest links; further turns weigh 32; a longer budget for the storer | 22 of 4 | 93 s | 1,015 MB | |
| Congestion has a beginning and an end; claims wait throughout | 22 of 4 | 93 s | 998 MB | 37 MB |
| No offer before the parent's first answer; expedited claims stay in the window | 17 of 8 | 82 s | 947 MB | 24 MB |

With 670 devices on one disk, a device's commit took 86 ms on average, and with 440 it took 8 ms. That alone moved p99 from 123 s to 98 s.

The uplink window grew to 15 MB, more than two seconds of data, so a join got 6 to 13 kB/s. Each link was probed once in 90 s and
compared with a sample from the rush, which hid the queue. With probes on the oldest links, a threshold of 25 ms left the uplink up
to a fifth idle, and 50 ms slowed joins from 28 s to 40 s. It is 35 ms.

## `valley-storm`

These runs ended at 145 or 160 s, so "over" means that devices were still catching up.

| Change | Long; short backlogs | What limited it |
|---|--:|---|
| f8e484f | 371 s; 360 s | Phones that lost their relay attached to other phones and declared every public topic. Each withdrawal then scanned all circuits: 44% of the relay's processor. |
| Chunk ids and stripes; circuits indexed; 8 s before a phone becomes the parent | about 199 s | Writes published twice; circuits |
| Relays drop repeated chunks; an offer confirms writes | over 150 s | After two refusals, all ports with a base were repaired at once: 16,000 circuits. |
| Sources that have the base go first; longer timeouts under congestion | over 135 s | Input waited for more than 24 s, and the relay closed 4,500 links as idle. |
| Waiting input keeps a link alive; admission queue | over 135 s | Phones stayed with the sibling, and the restarted relay's uplink was 12% used. |
| Phones return at once, and keep their claims | over 135 s | Fetches outlasted the 30 s wait: 175 MB were second copies. |
| Claims wait throughout congestion | over 135 s | A burst of messages expedited most claims past the window, so fetches took up to 90 s. |
| Expedited claims stay in the window | 116 s; 106 s | The forwarding thread, for the 40 s in which 3,600 phones move there and back |

## What was kept, and what it costs

| Mechanism | Without it | With it |
|---|--:|--:|
| Backlogs of up to 2 KiB sent without an offer, while not congested: `short-outage` | 8.4 s | 4.9 s |
| The same: `relay-loss` | 19.0 s | 14.3 s |
| The same: `thin-links` | 17.2 s | 16.1 s |

Those runs withheld offers until the parent's first answer even without congestion; an earlier build without either rule took 4.2 s in
`short-outage`. That wait now applies only under congestion. Merged deltas carry 110 to 350 MB of `valley-rejoin`, and were not measured by themselves.

In `thin-links` and `relay-loss`, single groups arrive several seconds after all others. In `thin-links` this goes with repairs across the
backhaul, for a base that only one valley has had. Disabling stripes did not remove it: 16.1 and 21.1 s, against 14.3 to 21.9 s.

Adopting a neighbour's base only under congestion gave 15.1, 15.2 and 19.4 s in `thin-links`, and no change in `short-outage` or
`relay-loss`. That is within the spread, so it was not kept.

Two results were better on earlier builds, for reasons that were not traced. Without a LAN, 1,000 devices took 380 s with 15 MB of circuits,
and later 425 s with 55 MB. Long backlogs in `valley-storm` took 116 s, and later 155 s at the same median; the late devices that the
report lists have adjacent numbers, which suggests a slow host.

## Waits found in traces

Runs of 150 to 320 devices on one loaded machine, with uplinks scaled to the device count and a log line for every router message.

| Wait | Fix | Effect |
|---|---|---|
| Two grants for one claim made the holder's direction a cycle | One grant per token | In a model of the claim tables, 1 to 4 of 20,000 runs stalled before |
| A holder's parent, a device of the same member, waited for that holder | The parent fetches for it | Removed a stall of about 70 s for one LAN |
| A forwarder refused a delta when its first source was silent or refused | It tries three sources | With the next two rows, `thin-links` with 150 devices went from 17.4 s to 11.6 s |
| A device without a relay link waited 2 s before it attached to its member's other device | It attaches at once. Doing so for any phone doubled the bytes of circuits, from 1.0 to 2.2 MB. | |
| A public backlog waited 1.5 s for a multicast that never comes | Repair at once | |
| An expedited claim without room in the window blocked the queue | Three queues | Joins had waited up to 70 s |

With all six, `valley-storm` at full size took 115 s and 107 s, from 155 s and 102 s, and its joins 35 s, from 67 s. That run had 12 violations.

## Undelivered entries

Five runs ended with one or two members lacking entries of one topic, on an idle network. In the last, all devices of two members never got
one group's backlog. A router test in which phones move between relays that read one frame at a time found two causes. Both leave
the update counts of a child and its parent different. A parent waits for a relay's acknowledgement without a timeout, so it never repaired that port.

| Cause | Failing seeds | After the fix |
|---|--:|--:|
| The last port left and another arrived within one report interval. The channel restarted its count, but was never withdrawn. | 5 of 4,000 | 0 of 20,000 |
| After `Detach`, aliases restarted at 0, and updates still in flight counted for other channels. | 10 of 20,000 | 0 of 20,000 |

The first fits the symptoms, but the large runs had no trace to confirm it. Two earlier fixes came from reading: a port that held every
chunk was not compared with the head again, and a dropped offer was never repeated. One of the five runs concerned a public topic, which none of these explains.
No device was left unfinished in the three full-size runs of [time-breakdown.md](time-breakdown.md).

## Tried at reduced size and not kept

One run each on 10 cores, with one seed. None was measured at full size, so none was kept.

| Change or guess | Result |
|---|---|
| A claim's wait may shrink from 3 s to 1 s while the phone's own fetches are fast | Wake p99 of 150 sleeping devices: 3.7 s to 1.8 s, with 22.9 and 24.2 kB of overhead. The slow wakes were one event: four claims that got `Busy` and no reply while neighbours went to sleep. |
| Refusing a `Request` from a neighbour that was never told of the entry | With links that close, the model of the claim tables stalls in 103 of 40,000 runs, on cycles of stale directions. This gives 62. Dropping the alternative direction too gives 20, for 3% more fetches. |
| A claim stays expedited across rounds, a pull stays interactive until it was sent as one, and an early `InStep` keeps the expedition | `valley-rejoin` with 400 devices: live delivery during catch-up had a p99 of 23 s against 25 s, and a maximum of 30 s against 60 s. Catch-up took 67 s against 66 s, with a bound of 50 s. Most late entries wait for a large group's whole backlog. |
| Several LAN trees, because the links at the root looked full | Wrong guess. Replaying a village's needs in `relay-loss` on random graphs puts 1.4 MB, or 1.2 s, on the busiest link. Four trees give 0.9 MB. |
| Smaller encodings | Little is left. Without a LAN, 200 devices got 103.0 MB of deltas and pulls for 102.6 MB of contents with one signature per entry. They took 85 s, with a bound of 73 s. |

## A reduced storm

`valley-storm` with 400 devices, of which 250 and 125 return, uplinks of 2,500 kbit/s, `events.4.share=0.12` and 3 invitations takes 110 to 119 s and 103 to 110 s
with seed 1. That is the full-size result, although no relay's processor is busy. Bytes are therefore a limit of their own: the relays send 58 MB.

| Finding | Size |
|---|---|
| Deltas that the receiver already had. Devices with a short backlog get the delta of six hours, and a LAN fetches by offer and by circuit at once. | 10 MB |
| Circuits, mostly for 3,500 bases that no source knows. The lab's preloaded stores have no intermediate checkpoints, which inflates that count. | 7 to 11 MB |
| Uploads for 27,000 delta requests, which fill the upstream direction during the failover | About 20 MB |

One attempt put a masked weight into digests, so that a phone could skip an offer of which it held the most. Repeats fell from 8.4 to 7.2 MB, but circuits
grew from 7.3 to 11.4 MB. It took 113 s and 99 s against 110 s and 110 s, and was not kept.

## Not tried

- Verifying declarations on other threads, or sharding the forwarder. Proofs take 14% of that thread in `valley-storm`, evaluations 18% and reports 13%.
- Serving short backlogs first. They wait for the claims of neighbours with long ones.
- Requesting a delta from the parent when no local subscriber knows a base.
