# The scenario lab

All times are single runs on a 32-core AMD EPYC virtual machine at a load average of 45 to 140.

## Checking on many hosts

The 1,000-device rejoin ends with 13 million entries on its nodes, and the whole cooperative has 180
times as many devices. Sending each delivery to a central checker does not scale, and a receiver
cannot know the log id and sequence that a writer on another host will get.

So the plan, faults included, is a pure function of the scenario, and each entry's content names its
index in the plan. A process checks its own nodes. Only two facts need a join across hosts: when a
backlog entry first reached a peer, and whether an entry that a wipe or an exclusion put in doubt
survived anywhere. Latency counts from the planned time, so a slow writer cannot hide its delay.

The generator draws an author and then one of their groups. A device of `valley-rejoin-1k` then lacks
1,628 entries and 389 kB, and the relay floor is 249 s.

## Warm-up

Preloaded stores have no cursors, so every peer would be a stranger, unlike after a real outage.
Writing peer state from the lab would tie it to the session's format. The nodes instead run once on
the history alone, which takes 5 s for the village and 24 s for the valley. `--no-warm-up` keeps the
stranger case.

## What failed

| Symptom | Cause | Change | Result |
|---|---|---|---|
| With 150 nodes in a process, the warm-up made no progress in 90 s. | Every node was building its search index, and 20 of 40 threads waited for SQLite's process-wide allocator mutex. | SQLite is built without memory statistics and memory management, and the preload built the index (`339b3aa`; not measured separately). | Warm-up in 5 s |
| Loading the valley's history took 192 s. | That index: random text is the worst case for it. | Nodes now postpone indexing, so the preload skips it (`8f14053`). | 39 s |
| The valley did not fit the disk. | 44 relay stores of 1.0 GB, and 18 GB of devices. | `omit_idle_logs` | 479 MB per relay, 41 GB in all |
| After 340 s the valley had 6% of its backlog. | The lab reads back each committed log by id, and the store searched all 60,000 topics for it. The measurement stalled the relays. | The query names the topic (`8f14053`). | p99 133 s |
| 88 violations on relays | The stores omitted idle logs, but the plan still expected them. | The plan omits them (`d8113c5`). | None |
| New and recovered devices got no follows or groups. | Provisioning bypassed the own-devices log and the keyring. | Members with such a device publish their settings. | Refills finish |
| `village-faults`, seed 2: a new device never joined its groups. | A bug in the node. With a long root, the entry that links the device arrived after its groups, and nothing reopened their channels. | A change of the whole root reopens them. | Seeds 2 and 5 to 9 pass |

For the disk problem, a copy-on-write layer under SQLite would have kept every log, but relays would
no longer have had ordinary files, so it was not built. Dropping unfollowed members altogether would
have removed their backlog from the backhaul and flattered the result. `omit_idle_logs` keeps every
root and every entry written after the history. Runs with a few relays per host keep everything.

## One core of the whole cooperative

`cooperative.toml` on 1,000 hosts with 44 relay hosts, each pinned to one core and measured up to the
start of the warm-up:

| Host | Signing | Loading | Disk | Peak memory, loader + nodes |
|---|---|---|---|---|
| 188 devices | 97 s | 77 s | 3.2 GB | 0.6 + 0.8 GB |
| One relay | 94 s | 49 s | 1.0 GB | 1.2 + 0.2 GB |

## The lab's share of a relay's process

With 8,000 devices the relays were short of memory and engine time, and the lab used some of both.
Commit `e2fbaef` made three changes:

- A relay's process drops the plan's group data. Its resident set at start fell only from 107 to
  94 MiB, presumably because the allocator keeps the rest for reuse.
- The shaper buffers two segments per connection and direction instead of 32 KiB. By calculation that
  lowers the bound for 3,600 links from 236 to 21 MB; it was not measured.
- A relay's entries are read back after the traffic ends, since their times come from the commits.
  The gain was not measured by itself.

That left about 100 MiB of lab data in the figure. In a profile at 3,600 links the shaper and the
runtime's wake-ups took about as much CPU time as the engine. Pruning the plan further was estimated
to leave 45 MB of it and as much in shaper buffers, so it was not built. Instead the relay became a
process of its own (`4542a4c`), which is 9 MiB before its node starts. It reports commits over a pipe
and answers the audit's queries in batches of 1,024 logs, since a busy relay takes a step per call.

The price is a loopback hop. With 800 devices fetching 1.2 million entries from one relay, the worker
used 17.2, 15.2 and 12.5 CPU-seconds with 4, 2 and 1 I/O threads, and the relay about 15 each time. It
gets two, because one would be close to saturation at 3,600 links.

## Set-up and audit time

A profile of a whole run with 150 full-size devices and 3 relays, 169 CPU-seconds in all:

| Work | CPU-seconds |
|---|--:|
| Loading the history | 44 |
| Signing | 36 |
| Provisioning groups and loading the backlog, with the engine steps around them | 40 |
| The final audit, of which 80% is the node's own entry listing | 13 |

On many hosts everyone waits for a relay's store, which one thread loads. The figures below are to the
start of the warm-up, with four threads, before and after at the same time:

| Change | Host | Before | After |
|---|---|--:|--:|
| Signing runs beside the load | One relay of `valley-rejoin` | 111 s | 79 s |
| No announcement is signed after a shard's last needed one; logs and members are found by index (not measured apart) | 190 devices of `cooperative` | 147 CPU-seconds | 134 |

Hosts also exchange progress twice as often, which halves each of the two 5 s notices before a start.

What remains is the product's own insertion, signing and listing code. These were considered and not built:

- Signing with precomputed nonces would save about a third of the signing, but needs a second,
  insecure writer of the tree format.
- Copying rows between stores with SQL would tie the lab to the schema.
- Sharing signatures between hosts would send more than the product's traffic and measurements.
- Auditing a sample of a relay's entries would shorten its 20 to 25 s, and weaken the check.

## Latency outside the faults

Leaving out every delivery that overlaps a fault would flatter the result: the slower a delivery, the
likelier it runs into one. The write time alone decides instead. Hosts record a histogram per second of
write time, so `merge` can apply faults that are known only afterwards.

`year-of-history` had a live p99 of about 20 s from a few deliveries to a joiner that was still fetching
the group's history. A log is shown only as a prefix, so that device is catching up, and these now count
in `live_during_recovery`. This changes the measure and not the product.

## Rehearsing real faults

Two checks were too weak for faults outside the scenario. `--allow-late-delivery` dropped P4's deadline
for the whole run, and `--resume` treated every disk as a new one, so a power loss could not break P1.
Declared windows and the relay's commit log replace them. Each node also kept only its last late
delivery, which a window could have excused while hiding an earlier one.

The rehearsal ran 300 devices and 6 relays as six hosts in network namespaces, without delay or loss on
access and backhaul links: a partition from 20 to 50 s, a device host suspended from 30 to 50 s, one of
the valley's relays killed at 65 s and resumed at 70 s, and the other replaced by an empty one from 85 to 100 s.

| Build | Violations | Catch-up p50 | p99 | Bytes from devices to relays |
|---|--:|--:|--:|--:|
| The nodes of `4d5fa1b` | 0 | 135 s | 258 s | 56 MB |

The empty relay showed every entry after 51 s, yet its devices kept its uplink full for 140 s more.

## A network that starts at time 0

In a rehearsal of `cooperative` with 19,500 devices, live p99 outside the faults was 5.0 s. Of its 4,337
deliveries above 2 s, 3,260 were written in the first 15 s, while every link of the network was still
opening; the lab counted those paths as long established. Leaving out the first seconds would also have
left out the start of the rejoin. `run.lead_time_s` instead connects the other valleys earlier, and every
delivery still counts.

## Two entries that the lab never read

A rehearsal with 16,200 devices reported one late delivery. Two entries counted as missing for a minute,
and the final audit found them all. The lab assumed that a commit lists a log once, but the store lists
it once for each origin, so a log that two peers extend in one commit can appear in descending order and
its first range was skipped. This is from reading the code; the node's store was not kept.

## The bound

`relay_floor_s` leaves out signatures, LAN sharing and authors who return late: on `short-outage` it is 1.1 s, although
the last author returns 2 s after the first device. Adding the wait to the transfer would not be a lower bound, because
the two overlap. `bound_s` treats each of uplinks, backhaul and a LAN component's access links as one machine whose jobs
have a release time and a due date, for which earliest-due-date-first with preemption is optimal. It gives 1.9 s there.

## Cheaper runs

On `short-outage`, 42 of the 44 relays only forward and store. With `topology.relay_valleys=4` and a lead time of 10 s,
single runs of the nodes of `aebb704` on a shared machine gave:

| | Wall time | CPU time | Stores | p99 |
|---|--:|--:|--:|--:|
| 44 relays | 180 s | 1,051 s | 25 GB | 22.7 s, under load; 16 s in an earlier run |
| 8 relays | 90 s | 689 s | not measured | 15.7 s |

A year of `aged-valley` would be 22 million entries, most of which no running phone subscribes to. `aged-village` keeps a
phone's 300 follows, 40 groups and 6,000 entries a day with a tenth of the members.

## Sleeping phones and years of history

Single runs at `686f0bf` on a saturated host. `sleeping-phones` was cut to 150 devices, 6 relays and 320 s of sleep, which gave 156 wakes.

| `mirror_share` | Wake p50 | p99 | Missed | Overhead per wake | Undelivered at the end | In direct chats |
|---|--:|--:|--:|--:|--:|--:|
| 1 | 1.0 s | 86 s | 11 | 19.5 kB | 36.7% | 0% |
| 0 | 7.6 s | 268 s | 40 | 18.0 kB | 37.8% | 75% |

The misses were not traced. The undelivered share is mostly what was written after a device's last wake. Stand-ins never sleep, so
only direct chats show what a mirror adds, and this run has few of their messages.

`aged-village` with a year of history took 87 s to set up. Its rejoin had a p99 of 4.7 s against a bound of 3.3 s, and its join
had all announcements after 5.6 s. The new phone still lacked 12 of its 20 newest entries after 140 s. Five years were not run.

## Devices that acted as restored

The loader gave a device of a short outage its own earlier entries as if from a peer. The node took that for a restore, logged a
warning that nobody read, and announced a new log in every group. `valley-storm` therefore measured a mass restore. The loader now
commits those entries before the application opens, and a warning while loading fails the run.

The load is worth keeping, so it is the event `mass_restore`. Leaving the fault in for some devices would have limited it to those
that wrote during the longer outage. The first version only started a new generation in the loader and announced nothing, because a
node announces only in the run in which it found the restore. A test that counts the new logs in every store showed that.

## A warm-up that ends when the network is quiet

A mirrored warm-up ended after 22 s, whether or not the audits had. Silence alone cannot replace that, because an audit may wait
90 s on a timer, so each device is also asked whether its mirrors are verified. Sessions and circuits can show silence: 12 idle devices
received the same 828 bytes in a run of 32 s and in one of 211 s, while their routers kept talking.

One artefact remains. The relays restart between the warm-up and the run, and a mirror draws a new start id at each start, so its members audit it again.

## Overload on one machine

Single runs with stores in memory, on a host that was saturated for a quarter to all of each run:

| Scenario | p99, long; short | Bound | Joint bound | Relays out; in | Violations |
|---|--:|--:|--:|--:|--:|
| `valley-storm-800` | 90 s; 79 s | 38 s; 9 s | 46 s; 9 s | 64 MB; 20 MB | 254 |
| `valley-storm-restore-800` | 230 s; 195 s | 38 s; 9 s | 82 s; 24 s | 197 MB; 126 MB | 386 |
| `valley-mirror-800` | 83 s | 37 s | 37 s | 75 MB; 21 MB | 0 |
| The same with a full warm-up, which took 17 s | 62 s | 37 s | 37 s | 69 MB; 11 MB | 0 |

With restored devices, both relays reached the limit on held bytes. They started 11,530 repairs for lack of memory, against 349 without, and
circuits were 48% of what they sent. The last row used the first version of the slowdown, which kept its debt per thread and counted a
late wake-up as a wait for the host.

## The joint bound

`bound_s` gives each rejoin the links to itself. One bound over all devices would serve the earliest first, which is what short backlogs must
not suffer. Strict priority for the short ones would not be a lower bound, since they can yield while they wait for an author. So each event
with a smaller bound gets that bound as a deadline, and a bisection finds the least time for the next event that keeps all deadlines.
An entry that both lack crosses once per LAN component.

| Scenario | Bound, long; short | Joint bound |
|---|--:|--:|
| `valley-storm` | 40.3 s; 9.9 s | 48.0 s; 9.9 s |
| `valley-storm-restore` | 40.3 s; 9.9 s | 78.0 s; 19.0 s |

An announcement counts as a key and a signature, which is less than it takes. A catch-up does not include announcements, so a protocol
that defers them can beat the joint bound.

## Measuring where the time goes

A process's CPU time cannot be divided among its 250 devices, and a step's wall time does not tell the product from a busy host. The driver
therefore reports the parts of each step, and the lab reads the thread's CPU clock and run-queue time around them. The rest is blocked
time. It is reported as `disk`, and was about 1% of a device's time with stores in memory. The same hook slows a relay.

Asking the router why a device waits would tie the lab to its design. A wait is instead named after the resource of the device's relay that was full in that
second. For the same reason, repairs are counted from a field of the router's log event, and the router has no counter for them.
