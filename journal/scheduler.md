# One scheduler for links, the uplink and input

## Problem

Three turn queues, spare turns, a pacer, an interactive rate limit and two input queues each decided who went next. Interactive
messages had strict priority and a rate limit to make up for it. Input fairness and the relay's early commit lived in the tokio
driver, which the simulator does not run. The uplink window started at 96 KiB, and a silent failure took 24 s to notice.

## What was built

`Scheduler` is a weighted deficit round-robin by class and then by peer. It orders a link's priorities, the links of an uplink, and
both input queues. Input is charged in bytes plus processor time, because a small request can cost as much as a large batch.

The figures below are simulated time in `link/tests/shared_uplink.rs`: 200 devices with endless backlog, a round trip of 100 ms and
an uplink that serves connections equally. The transfer is 320 kB of interactive messages to one device, whose access link alone needs 2.6 s.
Each row includes those above it.

| Change | Transfer at 2 Mbit/s | At 50 Mbit/s | A small message at 2 Mbit/s, worst of 30 |
|---|--:|--:|--:|
| Weights only; initial window 1 MiB; target delay 200 ms | 316 s | 11.3 s | 31.9 s |
| Probes on a timer; no expiry while there is a queue; the window moves straight to its target; initial window 512 KiB | 5.1 s | 6.3 s | 0.11 s |
| Target delay 300 ms; backlog fills 55% of the window during a transfer | 2.9 s | 3.4 s | 0.10 s |

With the last row the 50 Mbit/s uplink delivers 50%, 67% and 94% in its first three half seconds, and 99.7% after the transfer.

## What failed

- **Probes only on links that had an event.** A large first window leaves no acknowledgement for seconds, so no probe was sent, the
  uplink looked idle, and each expired turn doubled the window.
- **Weights alone do not speed up a join.** The scheduler decides what enters the network, but the network then shares the uplink by
  connection. A join gets its access rate only if few connections are busy, so backlog must leave the uplink without a queue. Using
  part of the window does that without the pacer's estimate of the capacity.
- **The same holds on one link.** With weights only, a new device received 704 older public entries while a group of 900 arrived. With
  backlog at 55% of the link's window it was 368, at 50% 352, and at 30% under the test's limit of 300.
- **Limiting a turn to its own class.** A class that was not eligible lost its turn in the link's own round. With two records per
  acknowledgement the phases locked, and catch-up got nothing. Now the link's shares decide what every record holds.
- A lower target delay at all times was not built: 12 KiB take 200 ms on a 500 kbit/s link even without a queue, so noisy probes would
  collapse the window.
- **A link's router waiting for its session.** To give the two their weights on one link, the one that was ahead waited for the other. Behind
  24 other sessions that took 5 s, for a turn without data. It now waits only if the other is next in its class.

## Noticing a silent failure

| Option | Outcome |
|---|---|
| Request an acknowledgement and time it | Not built. Behind a congested uplink one record can take 10 s, and only whole records are acknowledged. |
| Close the link after 3 s | Not built. A false alarm at a busy relay would make thousands of devices reconnect. |
| The receiver sends something within 1.25 s of any data, even part of a record; 3 s of silence only starts a dial to a sibling | Chosen. It costs one record of 18 bytes after a message that gets no other answer. |

With a delay of 1 s, the reconnect benchmark counted 480 B for a known peer and 52,821 B for a stranger, against 383 B and 11,210 B with 1.25 s.
It counts until the link has been idle for 1 s, so the reply extended the count to later traffic, probably the declarations that a phone sends
2 s after it gets a phone as its parent. The longer delay does not save those bytes; it keeps the figure comparable, and the figure omits the reply.

A relay whose store is behind stops reading a link. The driver therefore always lets one read through, and the link sends empty records while that read waits.

## Failover

One option had relays sign their lists. A peer key cannot sign, and nothing needs it: the list arrives on a link that the key authenticates, and
a listed address must prove its key. A sibling's list is trusted only for the address of a key that the device already pins, or for
a key that has replaced it at an address without a required key.

Each alternative is an ordinary dialled peer that exists only while it is needed, so it shares the backoff and the status code. Redial delays
stay below a twelfth of the outage, and at least 2 s, instead of reaching 8 s after five failures.

A relay that was reinstalled and an impostor at its address look the same, and refilling from members shows whom they follow. Both demands
can be met only if the relay has a sibling. A lone relay that was added without its key is still accepted.

## Relays that the user did not add

Sessions treat them as LAN neighbours, but a public declaration also names its topic. Withholding declarations from every such relay broke P4
twice: for devices whose only path is a relay that dials them, and for phones that a stranger came between as the tree's root. So only a
device that has a relay withholds them, and it counts the link as a bridge. Hashed topic names would close the rest; they were not built.

## Results

Single runs of `relay-loss.toml` with 8 relays on four 8-core machines, with the router's shared deltas. The p99 of catch-up:

| Fault at 6 s | p99 |
|---|--:|
| None | 8.9 s |
| One relay down for 90 s | 12.7 s |
| The same without LAN links; the uplinks were 96% full in the second second, and the remaining one stayed full | 21.0 s |
| Both relays down for 30 s | 42.7 s |
| A fifth of the devices flap for 30 s, from 4 s on; ten joins had all announcements after 9.1 s | 14.0 s |

A profile of a relay in the run without LAN links was flat: signature checks led with 5%, and the scheduler took 1%.

## The generator

Fast key erasure with reseeding was planned. Reading each value from the operating system leaves no state at all, and a node draws few
values, so that was built instead. Seeded generators keep their stream, so scenarios stay comparable.
