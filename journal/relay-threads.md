# Forwarding beside storage

## Problem

A relay's engine ran on one thread, with one input queue per link. In the 8,000-device rejoin under
real 2% loss at `b030697`, the uplinks carried under 1 MB/s of 12.5 for the first 30 s. The profile of
the busier relay's first 50 s showed 11 s of importing its own backlog, 5 s of commits and about 18 s
off the processor, which we attribute to fsync. The router needed 1.4 s. Group circuits shared the
backhaul's queue with those imports, so group data hardly moved until the import ended at 70 s.

Three earlier changes to the order of that queue had only moved the starvation ([scale.md](scale.md)).
A read mixes both protocols, so no order of reads can put forwarding first.

## Options

| Option | Outcome |
|---|---|
| Admit new links gradually, so that early ones are served while late ones wait | Not built. The early ones would have had nothing to fetch, and waiting handshakes time out after 20 s. |
| Commit less often | Not built. Sessions cannot send between commits, and the cost follows the dirty pages more than the commits. |
| Shard the links over several engines | Not built. Every circuit joins two links, and all shards would share one store. |
| Decrypt at once, queue session messages apart, and store them on a second thread | Chosen, `87c32df`. |

The router and the replicator already met only through events, so the engine splits into two disjoint
borrows and needs no lock. The thread is scoped to one import and commit. Devices use both queues on
one thread.

Details that were not obvious:

- Acknowledgements now precede the import, so the send window no longer bounds the session queue. Each
  read keeps its share of the input limits until its session messages are handled.
- Sessions cannot use a turn on the uplink while the store is busy. Dropping those turns would give
  forwarded data the whole uplink, and keeping all would queue 12 KiB on each of 3,600 links. The
  forwarder keeps 64 and then pauses turns.
- The simulator would never have seen the new interleaving. Its relays now get a store delay of 0 to
  120 ms, during which they only forward.

## Result

p99 fell from 163 to 126 s under real loss, and the first 30 s carried 3.5 MB/s. That run also had
repairs over every backhaul link and the relay's import in store order.

## Smaller changes from the same profile

| Seen at `4d5fa1b`, 3,600 links | Change |
|---|---|
| Read buffers and channel blocks held 40 MiB. | Reads go through the stack, and the write queue allocates nothing while empty. |
| The scan for links over their memory limit took 8% of the engine thread at the peak. | It runs up to four times less often while the budget is mostly unused. |
| A link got one read per round, however small. | A turn is 4 KiB. |

## Admission on four cores

With 8,000 devices, a returning device cost 18 ms on the engine's thread, and the uplink was half idle for the first 15 s.

### The roofline

The figures are samples of `relay-load` on a loaded 32-core machine, except the last, which assumes 1.5 GB/s.

| Work per device | Time | Can run in parallel |
|---|--:|---|
| Key exchange | 0.17 ms | Yes |
| Proof for 80 channels, only without a saved table, as after a failover | 0.22 ms | Yes |
| Restoring 80 ports and evaluating their channels | about 0.2 ms | Only with a sharded router |
| Binding 340 slots and reading their fingerprints | about 0.3 ms | It runs on the storer's thread |
| Sealing 120 kB | 0.08 ms | Yes |

An admission therefore needs about 0.3 ms on the engine's thread and as much on the storer's, which allows about 3,000 per second.

### Profiles

In one relay with 400 real devices the profile was flat. Exports were a quarter of the serial time, and service circuits 15%; [mirror-audits.md](mirror-audits.md) covers both. In a failover, no other
function had over 7%. Sockets and tokio took 40% of the process, on other threads. `relay-load` had no links or router, so it now runs the real engine. There, handshakes and proofs were 35% of the serial time.

| Change | Why |
|---|---|
| The key exchanges of one round run on all cores | 22% of the serial samples of `relay-load` |
| So do the proofs of 16 links at a time, before their admission | 13% |
| Responses to devices are encoded when the pull arrives | That is on the storer's thread |
| One task wakes the writers of a step | Each wake-up from the engine's thread can be a system call: 5% in the failover |

### Results

`relay-load scenarios/valley-rejoin.toml` with 10,900 members in 4 valleys: 3,600 devices that dial within 1.8 s, and 25 kB of backlog each. One run per row, at load averages of 70 to 160.

| Build | First connection: engine; storer; 99% admitted | Rejoin: engine; storer; 99% admitted |
|---|---|---|
| Parallel proofs | 1.19 ms; 0.60 ms; 4.4 s | 1.22 ms; 0.94 ms; 3.7 s |
| And parallel handshakes | 0.87 ms; 0.42 ms; 3.6 s | 0.94 ms; 0.81 ms; 3.0 s |

That is 1,000 to 1,200 admissions per second, although the benchmark adds the two threads' times instead of overlapping them. The storer's time fell as well, without a change to it, so the
machine's load explains much of the difference, and **the gain of each change is not isolated**. An earlier build without either took 1.20 ms per device in the rejoin.

The uplink reached 90% only in the fourth to eighth second of these runs. The relay's processor is busy for the first three, and the rest was not traced. The benchmark has no group backlog, so it does not show
a device's whole cost; with 400 real devices and groups, the engine's thread took about 4.5 ms per device before the parallel work. Sharding by channel was not built, and memory at 8,000 links was not measured.
