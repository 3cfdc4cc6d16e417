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
