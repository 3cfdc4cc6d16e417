# Forwarding through nodes that do not hold a topic

Relays may not store group entries, and phones must carry topics that they do not follow. A forwarder sees only opaque tags and
digests, yet it has to decide who syncs with whom. The reference rejoin gives one relay 320,000 (device, channel) pairs at once.
Admission and pacing are in [repair-admission.md](repair-admission.md).

Times are single runs on a shared 32-core AMD EPYC VM under a load average of about 30, of a benchmark that 4d5fa1b holds as
`measure_a_relay_with_4000_returning_phones`: 4,000 phones with 80 of 1,000 channels each. [router-model.md](router-model.md) has
its successor, and [islands.md](islands.md) the defence against a false root.

## Who pairs with whom

| Option | Result |
|---|---|
| Report an entry count, so that the forwarder knows who is behind | Not built. It would show relays the sum of a group's sequence numbers. |
| Keep one reference digest and repair everyone against it | Not built. Each phone with a backlog changes the reference and makes all repaired phones stale again: up to `n x k` circuits for `n` phones and `k` writers. |
| Multicast each backlog on return | Not built. When a whole valley returns, most entries are backlog, and they would cross the uplink once per device instead of once per LAN. |
| Infer "behind" from digest changes, merge the rest in a tournament, then spread by doubling | Chosen. 163,226 circuits for about 160,000 stale pairs, of which 3% had a backlog. |

Digests travel only toward the root. The parent schedules every repair across a link, so the two ends never race, and the
bottleneck direction carries no digests.

Two faults showed up in the test with a lying or stalling member:

- A liar that changed its digest after every circuit stayed its subtree's representative for ever, so the honest members below it
  never met those above. Circuits now carry `is_retry`, and a subtree then rotates through its ports (2a7f9ba).
- An honest phone and a staller, both with failures, kept being paired with each other. A failing port now prefers partners that
  fail less than it does.

## Proof of possession

One Ed25519 signature per tag would cost 96 bytes per channel and, at the batch rate of about 30,000 a second, 11 s of relay time.
One Schnorr proof over all tags of a declaration costs 32 bytes per channel, and the 320,000 declarations take 4.4 s including the table
updates. A resumed table is not proved again: the same peer key proved it before, and the proof would triple the 32 bytes of a
reconnect. The price is that a former forwarder can keep drawing a channel's sealed frames until its epoch ends.

## Planning cost

Planning a channel takes time for each of its ports. Planning after every finished repair cost the relay 17.5 s for the benchmark's
repairs (6578b32). Coalescing evaluations for 100 ms, and skipping channels that already wait for the budget, cut that to 8.6 s
(071754d). The unchanged declaration phase went from 6.3 s to 4.4 s between the same two runs, so part of the gain is noise.

## The tree

Babel floods each new sequence number. With 180,000 phones that come and go, that would be constant traffic on every idle link, so a new
number goes only to the nodes that asked for it.

With equal costs for all phone links, the phones of a partitioned relay would each leave through their own LAN neighbour. A bridge
cost that differs per node makes the island agree on one bridge without an election.

## Detecting a parent that drops everything

The first probe (71d9f7c) was a private channel between a node and a neighbour outside the tree, which forwarders cannot tell from a
group. It failed its test: when the faulty node lay between the two, both blamed their parents, and the penalties cancelled. A
circuit to the root, which signs a nonce, penalises only the nodes below the fault. A forwarder can recognise it.

## Relays that only a phone connects

A relay replicates every public topic and cannot list the channels that it lacks. It runs its ordinary link session through a circuit
instead. The simulation found two faults there: the session was never polled for output (7819fc2), and both ends could take the same
role (a1bdf83).
