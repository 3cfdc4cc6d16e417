# Where the time of a full-size catch-up goes

## Question

Runs of 800 devices on one machine scale the relay's processor and limits by hand, and share 32 cores between devices and relays.
They cannot say what 8,000 devices wait for when each relay has a machine of its own. Before the catch-up is redesigned: in
`valley-rejoin`, with and without mirrors, and in `valley-storm`, how long does each phase take, what are devices and relays
doing until 90% have finished, and why are the last ones last?

The smallest cluster that has carried these scenarios has 21 machines of 8 cores, five of them for relays.

## The table, before the redesign

One run each at `6df07b9c`, whose protocol is that of 0.4.0 and whose lab has the corrected loader, on 21 virtual machines of 8 cores. Stores are on the
machines' disks. The rejoins use seed 77031. `shardfeed-lab merge` prints these figures; [docs/lab.md](../docs/lab.md) defines them.

The *limit* is the lab's joint bound: the time that the shaped links need for the encoded entries that the devices lack, with one copy per LAN, when
all returning devices share the valley's two uplinks of 50 Mbit/s. A device alone would need about 5 s.

| | Rejoin | Rejoin, mirrored | Storm, long backlogs | Storm, short backlogs |
|---|--:|--:|--:|--:|
| Devices | 8,000 | 8,000 | 5,000 | 2,500 |
| **p99** | **106 s** | **112 s** | **105 s** | **88 s** |
| p99 per host, without host 6 | 79-89 s | 90-98 s | 99-104 s | 86-89 s |
| **Limit** | 55.4 s | 55.4 s | 48.0 s | 9.9 s |
| Link established: 50% / 90% / last | 1.1 / 1.8 / 4.3 s | 1.3 / 2.9 / 5.8 s | 0.6 / 1.2 / 9.8 s | 0.5 / 0.8 / 7.7 s |
| Own backlog uploaded | 0.6 / 2.8 / 12 s | 0.4 / 2.3 / 29 s | 0.8 / 2.1 / 11 s | 0.3 / 1.4 / 5.1 s |
| Public topics complete | 61 / 78 / 112 s | 80 / 87 / 122 s | 82 / 96 / 108 s | 58 / 76 / 94 s |
| Groups complete | 67 / 79 / 112 s | 78 / 89 / 117 s | 90 / 98 / 111 s | 75 / 82 / 95 s |
| All durable | 67 / 79 / 112 s | 82 / 89 / 122 s | 90 / 98 / 111 s | 75 / 82 / 95 s |
| Long tail, from 90% to the last | 33 s | 33 s | 13 s | 13 s |
| Devices until 90%: waiting for the relay's outbound link | 72% | 65% | 67% | 71% |
| for its inbound link | 0% | 0% | 10% | 12% |
| for its processor or store | 7% | 14% | 8% | 10% |
| for a core of the test machine | 10% | 6% | 6% | 2% |
| on disk; computing; transferring | 6%; 1%; 1% | 4%; 1%; 1% | 3%; 1%; 2% | 0%; 0%; 1% |
| The two relays until 90%: outbound link busy | 96%, 95% | 90%, 85% | 73% (down for 20%), 88% | 71%, 89% |
| engine thread computing | 43%, 43% | 51%, 54% | 44%, 65% | 41%, 66% |
| Why the last 1% were last | All on host 6: its cores and disk | The same | 46 of 50 on host 6 | The relay's outbound link |

| Whole run | Rejoin | Rejoin, mirrored | Storm |
|---|--:|--:|--:|
| Join, all announcements: typical; slowest of 20 | 13 s; 36 s | 6.8 s; 57 s | 26 s; 38 s |
| Live entry during a catch-up: typical; p99 | 0.46 s; 49 s | 0.51 s; 53 s | 1.1 s; 67 s |
| Sent by the two relays | 1,012 MB | 1,060 MB | 1,039 MB |
| of that, deltas and pulls | 881 MB | 882 MB | 689 MB |
| repeats and circuits | 49 MB | 81 MB | 181 MB |
| Received by them | 111 MB | 189 MB | 347 MB |
| Repairs started by relays | 7,316 | 6,431 | 32,894 |
| Deliveries later than 60 s | 0 | 0 | 2,454 |

A wait is named after the relay's resource that was full in that second, which suggests a cause and does not prove it.

## What follows

- **The rejoin is busy, not waiting.** Both uplinks are over 95% used, so only fewer bytes shorten it. They carried 1,012 MB. A first reading took the limit
  for 690 MB, its duration at the links' rate. That is too low: it counts from each device's own return, and returns spread over 5 s, so by a model of the population it is about 750 MB. Deltas and pulls
  alone are 881 MB, so removing the overhead around them gains at most 13%. By reading the code, and not by measurement, about 58 MB of the difference are headers, announcements and joins that the bound omits, and about 75 MB
  are authors' unpacked uploads and second copies per LAN. The necessary bytes then take about 66 s, and only smaller content lowers that.
- **Everybody finishes together.** The median is at 85% of the 90% mark, although a device alone needs 5 s. Short backlogs take nine times their limit, and joins and live entries wait
  in the same queue. That is coordination: the order of service, not its rate.
- **The storm wastes its bytes.** A third of the outbound bytes are neither deltas nor pulls, the inbound link fills too, and relays start four times as many repairs, mostly because
  no source can make a delta.
- **The rejoins' tail is one slow test machine.** Host 6 ran 502 devices on 8 cores, and was last in all three runs. On the other hosts the last device followed the 90% mark by 2 to 14 s.
  Later runs need more cores per device, or must replace a slow machine before they start.
- **The relay's processor is not yet the limit here,** at about half of one thread. On a box that is three times slower it would be.

## After credit, labelled chunks and compression

### Question

With 800 devices on one machine, credit and labelled chunks lowered the rejoin's median and its live latency, and left its p99 and the storm as they were. One machine cannot give
a relay 4,000 links and 50 Mbit/s while every device has processor time. Do the relay's grants keep such an uplink full, does the relay's thread keep up with fills, and does the
scaled storm predict the real one? What do mirrors and compressed text change at that size?

The cluster has 25 machines of 8 cores, five of them for relays. With 21, a slow device host set the p99.

### The table

One run each at `32ba8668`, with the seeds and scenarios of the first table. That commit precedes the fixes for second copies in large LANs and for the memory of size-limited fills.
The text is held-out Chinese SMS, joined to the scenario's lengths; its limit counts compressed bytes.

| | Rejoin | Mirrored | Compressed text | Storm, long | Storm, short |
|---|--:|--:|--:|--:|--:|
| **p99** | **82 s** | **84 s** | **79 s** | **105 s** | **88 s** |
| p99 per host | 80-83 s | 82-86 s | 59-66 s; host 9: 83 s | | |
| **Limit** | 55.5 s | 55.5 s | 22.1 s | 48.0 s | 9.9 s |
| Link established: 50% / 90% / last | 1.0 / 1.5 / 3.9 s | 1.0 / 1.5 / 4.1 s | 1.2 / 2.9 / 6.2 s | 0.7 / 1.2 / 9.4 s | 0.8 / 1.3 / 8.1 s |
| Own backlog uploaded | 0.3 / 2.2 / 17 s | 0.3 / 2.1 / 18 s | 0.3 / 2.2 / 53 s | 0.6 / 1.8 / 9.8 s | 0.4 / 2.9 / 9.6 s |
| Public topics complete | 47 / 75 / 83 s | 55 / 79 / 87 s | 53 / 58 / 83 s | 75 / 94 / 105 s | 51 / 70 / 91 s |
| Groups complete | 49 / 76 / 84 s | 56 / 78 / 88 s | 44 / 58 / 83 s | 81 / 99 / 109 s | 57 / 76 / 94 s |
| All durable | 49 / 76 / 84 s | 56 / 79 / 88 s | 53 / 59 / 83 s | 81 / 99 / 109 s | 57 / 76 / 94 s |
| Devices until 90%: waiting for the relay's outbound link | 67% | 67% | 34% | 46% | 35% |
| for its inbound link | 0% | 0% | 0% | 14% | 20% |
| for its processor or store | 21% | 23% | 38% | 27% | 32% |
| for a core of the test machine | 4% | 3% | 7% | 4% | 3% |
| The two relays until 90%: outbound link busy | 93%, 91% | 91%, 94% | 88%, 41% | 75% (down for 19%), 78% | 69%, 74% |
| engine thread computing | 40%, 43% | 43%, 43% | 49%, 51% | 42%, 62% | 42%, 67% |
| Why the last 1% were last | The outbound link | The same | All on host 9: its cores and disk | The outbound link | The same |

| Whole run | Rejoin | Mirrored | Compressed text | Storm |
|---|--:|--:|--:|--:|
| Join, all announcements: typical; slowest of 20 | 7.1 s; 22 s | 6.3 s; 15 s | 6.7 s; 29 s | 16 s; 33 s |
| Live entry during a catch-up: typical; p90; p99 | 0.36 s; 4.8 s; 59 s | 0.36 s; 7.7 s; 59 s | 0.93 s; 8.2 s; 47 s | 1.5 s; 14 s; 69 s |
| The limit's bytes | 752 MB | 752 MB | 328 MB | 569 MB |
| Sent by the two relays | 964 MB | 1,003 MB | 529 MB | 1,022 MB |
| of that, fetches and pulls | 837 MB | 882 MB | 424 MB | 686 MB |
| pushes; repeats and circuits | 38 MB; 42 MB | 32 MB; 29 MB | 26 MB; 33 MB | 142 MB; 101 MB |
| Copies per LAN: of 4 devices; villages | 1.12; 1.21 | 1.13; 1.28 | 1.28; 1.49 | 1.16; 1.50 |
| Received by the relays | 119 MB | 134 MB | 120 MB | 317 MB |
| Repairs started by relays | 4,928 | 4,601 | 6,181 | 16,279 |
| Deliveries later than 60 s | 0 | 0 | 573 | 921 |

### What follows

- **The order improved, and the end did not.** The rejoin's median fell from 67 to 49 s. Its p99 equals that of the first table's healthy hosts, 79 to 89 s, so the fall from 106 s is the
  missing slow host and no gain. The uplinks are full and carry 1.28 times the limit's bytes.
- **Mirrors now cost 2 s,** against about 10 s on the first table's healthy hosts.
- **Live entries have a tail that 800 devices hide.** There the p99 fell to 3 s; here over 1% of them still wait for most of the catch-up. The cause is not traced.
- **Compression halves the bytes, and moves the limit to the relay.** One relay's engine thread was idle 4% of the time, and spent 37% on its disk and store, so its uplink was 41% used. The other sent twice as much.
  A slow device host set the p99.
- **The storm is unchanged.** From 27 to 67 s, around the relay's crash and return, the missing entries fell by 2.6 million; afterwards by 1.7 million every 10 s. The relays received 170 MB of control messages.

## After parts for pulls and the replay of live updates

### Question

Two things appear only with 8,000 devices, which need about 7,000 processor seconds and so do not fit on 32 cores. Which functions occupy a relay's engine thread
while 4,000 devices return to it with compressed text? And did the replay of live updates and the reserve for small fills, which emptied the late deliveries of
`valley-storm-800`, do so in `valley-storm`? One run each on the same 25 machines answers both; the first has a profiler on the relays' machines.

### Result

At `3e04dfa6`, with seed 77031. The relays' machines were not those of the run before, and processors differ by up to a factor of two.

| | Compressed text, with the profiler | `valley-storm` |
|---|--:|--:|
| p50; p99 | 51 s; 90 s, set by one slow device host | long 114 s; 122 s, short 104 s; 112 s |
| Bound | 22 s | 46 s joint |
| Live p99 during the catch-up; slowest join | 49 s; 25 s | 88 s; 68 s |
| Deliveries later than 60 s | 2,026 | 4,644 |
| The busier engine thread, computing | 69% | 76% |
| Processor time of the busier relay | 122 s | 174 s, after 128 s in the run before |

**The storm got worse, although its scaled version had improved.** At this size the relay's engine thread is the limit, and 800 devices do not load it.

| The engine thread during the catch-up with text | Share |
|---|--:|
| Router: messages from neighbours | 20% |
| Router: evaluating channels, which walks all ports of each | 20% |
| Choosing and encrypting the next records | 16% |
| Admitting links | 12% |
| Sessions' responses | 6% |
| `malloc` itself, within the above | 5% |

## After commits left the engine thread, and the first flood

### Question

Commits now run beside forwarding, most devices fail over through a neighbour, and villages fetch fewer second copies. The first two act on the relay's thread and its inbound link, which only 8,000 devices
saturate. What do they gain in `valley-storm` and with compressed text, and which live entries make the tail? And does `valley-flood` finish at 8,000 devices, within which memory? It has never run at that size.
Its stores need 24 machines for devices and 7 for relays, by extrapolation from 300 devices.

### Result

One run each with seed 77031, on 31 machines of 8 cores. The build was `f74ebfeb` with the relay's cheaper evaluations, mimalloc and the credit's slow start, and without excerpts of live entries.
The changes are measured together, and the relays' machines differ from the run before.

| | Compressed text | `valley-storm`: long; short | `valley-flood`: long; short |
|---|--:|--:|--:|
| Bound; joint bound | 22 s | 39 s, 46 s; 10 s | 541 s, 595 s; 42 s |
| p50 | 39 s | 66 s; 43 s | Unfinished |
| p99 | 70 s; 42 to 76 s by host | 85 s; 69 s | Unfinished at 1,150 s |
| Live p99 during the catch-up | 35 s | 43 s | 968 s |
| Slowest join | 17 s | 17 s | 144 s |
| Deliveries later than 60 s | 409 | 154 | |
| Devices' time: waiting for the uplink | 24% | 59% | 59% |
| for the relay's processor and store | 23% | 14% | 22% |
| for their own host and disk | 27% | 8% | 6% |
| Uplinks in use | 64%, 79% | 67% with its outage, 96% | 77%, 82% |
| The bound's bytes; sent by the relays | 328; 535 MB | 551; 884 MB | 7,432; 11,454 MB |
| of that, pushes; repeats and circuits | 20; 31 MB | 84; 77 MB | 959; 2,952 MB |
| The busier relay: processor time; resident | 83 s; 562 MiB | 85 s; 596 MiB | 1.0 cores; 2.5 GB |

- **The storm's limit moved from the relay's thread to its uplink.** The survivor's processor time halved, and its uplink is 96% used. Short backlogs still wait for long ones.
- **With compressed text, the devices' hosts set the p99.** A host runs 333 devices, and the hosts' p99 follow their waits for processor and disk.
- **The flood collapses.** When the run was stopped, at twice the joint bound, fewer than one device in ten had finished, and the short backlogs had not passed the long ones. Both relays held their limit of 384 MiB,
  started 275,000 repairs and had up to 116,000 circuits. The record of one machine with idle relays is missing, so the lab calls the run invalid; its figures come from the other 30.

## The reference after these changes

### Question

The reference has not run since second copies wait for spare credit, live entries arrive as excerpts and mirrors pace their advertisements. The last acts only above 2,000 advertisements a second.
What do `valley-rejoin` with and without mirrors take now, and how fast does a warning arrive at the peak of `valley-storm`? The 25 machines of the earlier runs keep the figures comparable.

### Result

One run each at `f9210c3a`, with seed 77031.

| | `valley-rejoin` | Mirrored | `valley-storm-notice`: long; short |
|---|--:|--:|--:|
| Bound | 55 s | 55 s | 46 s joint; 10 s |
| p50 | 49 s | 52 s | 67 s; 44 s |
| p99 | 84 s | 84 s | 85 s; 68 s |
| p99 by host | 81 to 87 s | 82 to 84 s | |
| Live p99 during the catch-up, without excerpts | 56 s | 41 s | 46 s |
| Slowest join | 20 s | 14 s | 19 s |
| Deliveries later than 60 s | 0 | 0 | 208 |
| A warning to connected devices, p99; last | | | 2.0 s; 9.0 s |
| Devices' time: waiting for the uplink | 70% | 69% | 67% |
| for the relay's store; its processor | 11%; 5% | 17%; 4% | 4%; 1% |
| Uplinks in use | 80%, 98% | 93%, 95% | 69% with its outage, 97% |
| Sent by the relays, for 752 MB in the rejoin's bound | 951 MB | 1,010 MB | 913 MB |
| of that, fetches and pulls | 823 MB | 878 MB | 640 MB |
| pushes; repeats and circuits; framing | 42; 35; 32 MB | 41; 29; 39 MB | 119; 66; 54 MB |
| Copies per LAN: of 4 devices; villages | 1.11; 1.17 | 1.14; 1.26 | |

- **The reference did not improve:** 84 s after 82 s, with 951 MB after 964 MB. Second copies in villages fell from 1.21 to 1.17. One relay used only 80% of its uplink; its storer waited for its disk,
  and it received 45 MB of repeats, which were not traced.
- **Only fewer bytes can shorten the mirrored run.** Both uplinks are full.
- **The live tail is groups with a gap.** In the rejoin, 59% of those in the table's classes showed as an excerpt within 5 s, which the p99 does not count.

## The first fixes, alone

The fixes of removal and storage before the redesign did not slow a catch-up. Three alternating runs each of 0.4.0 with the corrected loader and of `6a41506c`, with the three scenarios at the same time on 32 cores:

| p99 | 0.4.0 | `6a41506c` |
|---|--:|--:|
| `valley-storm-400`, seed 901: long backlogs | 92, 87, 85 s | 79, 87, 77 s |
| short backlogs | 69, 65, 63 s | 63, 61, 61 s |
| The same with mirrors, seed 902: long backlogs | 93, 83, 83 s | 77, 89, 75 s |
| short backlogs | 59, 58, 57 s | 57, 60, 54 s |
| `short-outage`, seed 903 | 7.6, 6.2, 4.1 s | 4.5, 4.1, 4.0 s |
