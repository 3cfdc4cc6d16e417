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

## Commits on the storer only

With compressed text at 8,000 devices, one relay's engine thread spent 20% of the catch-up in commits and 17% waiting for the storer, and its uplink was 41% used. The storer committed only what sessions
had imported. Any other write caused an fsync on the engine's thread: a mirrored update, a timer, a call, a peer's state. And a pull waited for the commit of the imports beside it.

| Option | Outcome |
|---|---|
| A read-only connection for pulls during the commit | Not built. Fingerprints are cached in the store's memory, and a session's outbox mixes answers with acknowledgements of uncommitted imports. |
| The storer passes responses to the forwarder through a queue before it imports | Not built. Ending the run does the same without a queue between the threads. |
| A step may end with uncommitted writes, and runs that only read alternate with runs that import | Chosen, `5ae27ddd`. |

The forwarder now sends while the store has writes that the engine's thread made, so each path from the store to a link needed a rule. Sessions wait for the commit, fingerprints are read after it, and file and
directory messages are held. Three rare paths export entries straight to the router; if an uncommitted one may be among them, the engine's thread commits as before. So it does on a full disk.

A first version let sessions send both before and after the timers of every step. That split one reply into two records, and an idle phone exchanged 2.07 packets a minute. The early pass now runs only if a write is likely.

In `relay-load` on a RAM disk the change is neutral, as expected. Its gain on a slow disk was not measured alone.

## The engine thread at 8,000 devices

The first profile at full size ([time-breakdown.md](time-breakdown.md)) had 33 s of samples on the engine's thread for 3,600 devices, or 9.3 ms each. No algorithm led it. The time went to first touches of memory:
restoring one port took 11 µs, and the allocator with its page faults had a sixth of the samples.

### The roofline

| Per device | Count | At best |
|---|--:|--:|
| Records sealed or opened, at 1 µs and three cache misses | 340 | 0.45 ms |
| Their bytes, at 1.5 GB/s and two copies | 90 kB | 0.1 ms |
| Router frames, at four misses | about 500 | 0.2 ms |
| Key exchange, and 80 ports | 1 | 0.25 ms |
| Evaluations: 40 active ports, visited 100 times at 30 ns | 4,000 | 0.12 ms |

That is about 1.1 ms, with a miss taken as 100 ns. The counts come from the run's bytes, and the costs are estimates.

### Changes

`relay-load` as above, with the builds of each table running at the same time at a load average over 200. One run each; two runs of one build differ by up to 15%.

| Rejoin, per device | Engine's thread | Storer | Uplink at 90% from second |
|---|--:|--:|--:|
| glibc's allocator | 1.05 ms | 0.97 ms | 8 |
| mimalloc without huge pages | 0.95 ms | 0.82 ms | 9 |
| mimalloc with huge pages, chosen | 0.79 ms | 0.78 ms | 8 |
| And a slow start of the credit budget, with a gain of 3 | 0.80 ms | 0.75 ms | 5 |

| Rejoin, per device | Engine's thread | Storer | 99% admitted | Uplink at 90% from second | Synced |
|---|--:|--:|--:|--:|--:|
| Before all changes, `d82c847e` | 1.10 ms | 1.05 ms | 3.6 s | 8 | 19.3 s |
| With the above, and those below | 0.70 ms | 0.79 ms | 2.8 s | 5 | 16.7 s |
| Before, slowed three times | 1.02 ms | 0.96 ms | 10.1 s | 17 | 26.8 s |
| After, slowed three times | 0.76 ms | 0.88 ms | 10.4 s | 13 | 25.4 s |

**Huge pages** cost memory: the peak at 8,000 devices rose from about 460 to 560-590 MB, and with 800 on 32 cores from 75 to 156 MB.

**The slow ramp was not the processor,** which an earlier section left untraced. The budget of grants grew by one window per second, so the uplink gained 5 Mbit/s per second. It shows when 2,000 devices dial per second, and not with 720.
In a fluid model, an exponential growth that could start again oscillated, and a gain of 3 queued up to 4 s. The slow start now runs once, with a gain of 2. With eight phones its overshoot delayed live entries, so it needs 256 waiting requests.

These were **measured only together.** The shares are those of the profile at full size.

| Seen | Share | Change |
|---|--:|---|
| Each new port walked all ports of its channel, and searched them three times | 8% | One walk per evaluation, and a compact index of ids |
| Evaluations of large channels | 15% | A third as frequent once they saturate their budget. A granted fetch gets its turn without one. Ports with one base share its lookup. |
| Channels found in B-trees | about 5% | Hash tables |
| Schedulers that were empty, or had one lane | about 4% | They read no heap memory |

With `valley-mirror-800`, unmirrored and with text, the engine threads' samples fell from 6.5 to 3.8 ms per device. The machine was less busy in the second run, so that overstates the gain.

### At full size

One run each, on different machines, and with the other changes between the two commits.

| | `3e04dfa6` | `55d2cd1e` |
|---|--:|--:|
| Text: the engine threads computing; p50 | 69%, 64%; 51 s | 44%, 38%; 39 s |
| Storm: the busier relay's processor time; p99 of long and short backlogs | 174 s; 122 s, 112 s | 85 s; 85 s, 69 s |

| Target | Result |
|---|---|
| 1,000 admissions per second on four cores | Met in `relay-load`: 1,300 |
| 4 ms of serial time per catch-up | Missed: 6 to 7 ms at full size, from the thread's share of the time |
| The uplink over 90% used from the third second | Missed: from the fifth in `relay-load`; 64% and 79% on average with text, where the devices' hosts were saturated |
| 8,000 links in 1.5 GiB | Not measured with 8,000. The storm's surviving relay peaked at 625 MB, and 3,600 links take 590 MB |
| At most 10% longer when slowed three times | Missed: 52% in `relay-load`, where admissions come first and the uplink idles meanwhile |
| A device's processor time halved | Missed. See below. |

One engine thread was still blocked for 19% of the time, on a machine that was short of cores. Locally it blocks only while it waits for the parallel handshakes and for the storer's thread to end.

### Devices

With 120 devices of `valley-300-real` and text, a catch-up of 1,500 entries took 0.29 s in the engine. The profile is flat: decompression for the scan of attachments and the index has 16%, imports 13%, the application's
reaction to commits 12%, commits 8%, and loading a log's row for each scanned entry 8%. Dense arrays for the decoder's binary searches gained nothing (10 to 11 µs per Chinese entry before, 12 after), and were not kept.

## Maintenance

| Work | Before | Now |
|---|---|---|
| `storage check` | Paused the node, for 70 s with a month of entries | It reads the database file through an immutable connection while checkpoints are suspended. It still pauses the node during a backup and on a full disk. |
| The status page | Listed all groups at each refresh | It reads one count |
| A photo at a mirror's quota | Listed all files twice, once on the engine's thread | The bytes since the last eviction decide on a new message. The list remains for the eviction, on the storer's thread, and for an old message's file. |
| The copy of the keys | Written on the engine's thread | On the storer's |

Forwarding continues during all four. Sessions and calls still wait for the last two, which can take over 100 ms on a large mirror. The pauses were not timed again.
