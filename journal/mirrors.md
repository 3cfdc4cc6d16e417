# Mirrors as the default path

## Problem

Two phones that are never online together could not exchange a message. A mirror needed its operator's consent per group,
learned the group's name, and could confirm a message whose key existed only on its author's phone.

## Decisions

The options were compared by argument. Only the chosen ones were built.

| Question | Option | Effect |
|---|---|---|
| How a relay learns of a group | An invitation in its inbox | No answer, so `full` and `refused` look like `pending`. An inbox is a bounded queue that strangers can flood. |
| | A service per relay (chosen) | One circuit carries up to 256 groups and returns a verdict for each. A wiped mirror is simply asked again. |
| How keys reach a device that was never online | A ledger operation per device and epoch | Every member stores every envelope for ever, and nobody knows the device until its user's root is fetched. |
| | Key packages on the mirror (chosen) | A package replaces older ones, and a device fetches only its user's envelopes. Its size follows the devices, not devices times epochs. |
| How a recovered device reads | A public recovery key per user, as one more recipient | A new field in every root, and one more envelope per user in every rekey. |
| | The lost device's decryption key in the keyring (chosen) | One entry per device. The recovered device opens the envelopes that exist anyway. |
| What the mirror gets | The members' descriptor | It contains the name and the control secret. |
| | A reduced descriptor (chosen) | The mirror can verify control entries but cannot derive the name. |

Key packages travel in the session that hands over a new sync key. A mirror cannot fetch an epoch's messages before that, so
its receipt covers the key without a second kind of receipt.

## 30,000 groups

Single runs of `shardfeed-lab bench mirror` at a load average of 90 to 160, so the times are upper bounds.

| Workload | Change | Result |
|---|---|---|
| 3,000 groups | | 280 groups/s, 103 MiB, restart to first message 1.9 s |
| 30,000 at once | | Timeout. Finding a service's channel by a linear search took 77% of the relay's processor time. |
| The same | An index by key | Timeout at 1.07 GiB. A third of the time went to estimating the memory of open circuits. |
| The same | At most 8 direct circuits per link | Timeout |
| 30,000, from 10 devices at a time | The same | 82 groups/s, 632 MiB, restart to first message 5.7 s, 13 kB/h per idle device |

### All devices at once

Release builds on an otherwise idle 4-core machine, one run per row. The relay's CPU time ends when it has stored every group.

| Change | Groups/s | Relay CPU-seconds | Peak MiB | Restart, s | Idle device, kB/h |
|---|--:|--:|--:|--:|--:|
| None (`08f673c`) | 124 | 153 | 436 | 4.85 | 49.4 |
| `0c7bf38`, `232901b`, `df92253` and `6160cef` | 139 | 131 | 405 | 2.30 | 31.6 |
| And `3342ad4` | 133 | 133 | 401 | 3.07 | 12.9 |

Two costs grew with the number of groups. Refreshing a device's slot table looked up and hashed all of its tags: 10% of the relay's time at 90 s, and 21% at 160 s.
The scan for attachments listed all of the relay's own logs in every commit: 1%, then 5%. Without them, control sessions lead the profile with 28%.

A restart spent 29% on the names of 60,000 channels, which it now derives on all cores, and 23% on checking and copying the key-value table, which no longer builds a map.

The idle traffic was audits whose retry delay had grown while their group waited for its join. A control session with the mirror now resets that delay.

With the relay and all devices on one core, the last build had stored 81% of the entries after 815 s and was still progressing, when one device had seen no confirmation for 180 s.
The cause was not traced. By reading, a join that outlasts its timeout waits for a request with a delay of minutes, and a device stops opening receipt circuits after seven attempts.

## A replacement under load

`relay-replacement.toml` with `topology.relay_valleys=4` and `run.lead_time_s=10`. Single runs of release builds with additional log lines, on a shared 32-core machine.

| Build | Devices | Sleep / run, s | Load average | Violations | Receipts p50 / p99 / max, s | Incomplete logs | Missed wakes |
|---|--:|--:|--:|--:|--:|--:|--:|
| `b3e229c`, on 10 cores, saturated for 101 s | 600 | 250 / 280 | | 1,347 | 11.2 / 160 / 262 | 1,150 | 102 of 404 |
| The first fixes | 300 | 210 / 230 | 40 | 0 | 3.2 / 11.5 / 24.3 | 0 | 2 of 144 |
| Two joins per user, batched audits, receipt circuits | 600 | 250 / 280 | 85 to 90 | 67 | 4.6 / 128 / | 0 | 27 of 404 |
| About `7dd6390`; the run ended before the refill | 600 | 200 / 215 | 25 to 50 | Yes, none of them receipts | 3.6 / 14.3 / 29.7 | 4,372 | 20 of 306 |
| `ac2b901`, seed 1, on 9 cores | 600 | 360 / 386 | 22 to 45 | 42 | 4.0 / 126 / 126 | 0 | 21 of 570 |
| The same, seed 4127 | 600 | 360 / 386 | 22 to 45 | 14 | 3.7 / 121 / 123 | 0 | 22 of 613 |
| `27f71ee` and the three trials below, seed 4127 | 600 | 360 / 386 | 29 to 53 | 11 | 3.6 / 22.5 / 123 | 0 | 34 of 613 |
| The same, seed 1, with the devices at `nice 15` | 600 | 360 / 529 | 28 to 126 | 1,564 | 64 / 339 / 397 | 0 | 384 of 570 |

The new mirror did most of its work several times, and all at once. Everything that it forwarded waited behind that work.

| Cause | Evidence | Fix |
|---|---|---|
| Every online member answered each `RequestSecrets` with an operation, which every member then synced | One group: 4,255 control sessions and 65 MB in 20 s | The request waits 4 s for a control session |
| About three members admitted the mirror to each group, and each sealed all key packages | 180 MB of service circuits; sealing took 40% of the devices' processor time | The router picks one |
| Joins were not paced beyond their first circuit | 3,000 to 4,000 open circuits, and steps of seconds | A queue weighted by roster size, held until the first sync |
| Each history came as a delta or through a circuit, and again in a link session | 90 MB of repeats on links, 55 MB in circuits | The delta waits while a link session covers the group |
| The check for gaps in key packages had no limit | 16% of the mirror's processor time | 512 members per second |
| A saturated mirror took slow pulls for stalled ones | 60 MB of repeated pulls in the fourth run | Group locks are lenient while it stores |
| A receipt's renewal had 30 s of jitter, and a wake lasts 10 s | Receipts 120 s late | 2 s |
| A relay's `Ack` waits for all of its pulls, so an empty relay confirmed nothing | | The second attempt opens a receipt circuit |
| Receipt circuits ended after seven attempts | | They continue, at intervals of up to 34 min |
| A device that accepted the new key left the sibling for the empty relay at once | The violations of the third run began in the first 12 s | It keeps the sibling for 10 to 20 s |

### What still fails

In a shortened, traced run of seed 1, every listed late receipt waited for the roster, and followed it within 2 s. A sleeping member's wake ended before
the membership change reached it. No update may carry a removal, so the change spreads by control sessions, two per source at a time.

| Observation | Evidence |
|---|---|
| About 1,000 control sessions end per second for 20 s | One across a relay takes 3 to 12 s, and awake members get the roster after up to 38 s |
| The 9 cores are saturated at that time | Each of the two relays got 0.17 of a core. The report's `saturated_s` is 0, because it reads all 32 cores. |
| Leaving the sibling resets the sessions in flight | In one group, five of the first six sessions across the relay ended that way |
| An admin's first LAN session ends the channel's urgency | The relay then waits 1.5 s before it moves the head |
| Neighbours run the same session twice | Two circuits open within 20 ms |

Three trials were built together: 40 to 120 s on the sibling, no second direct circuit during a handshake, and fewer repeated requests for queued groups.
They did not make the run pass, and one run does not show a gain. Lowering the devices' priority, to give the relays processor time, made everything worse;
that run also had the trials, so its cause is not isolated. A run with the relays on their own cores has not been made.

## A rejoin with every group mirrored

`valley-rejoin-1k` at `ac2b901` with 300 devices, uplinks of 1,875 kbit/s, 6 invitations and `relay_valleys=4`. One run each, side by side on 9 cores, at a load average of up to 66.

| `mirror_share` | p99, s | From relays, MB | Deltas and pulls | Repeats | Circuits | Service circuit ends on devices |
|---|--:|--:|--:|--:|--:|--:|
| 0 | 66.8 | 31.1 | 26.6 | 1.5 | 1.0 | 370 |
| 1 | 78.3 | 36.6 | 28.3 | 3.3 | 2.5 | 3,973 |

The uplinks are full throughout, so 18% more bytes take 17% longer. The causes are inferred from the code, and none was tested: a mirror has no read key and cannot pack
batches; a LAN gets one group as a pull from the mirror and as a delta from its sibling; and every device audits each mirror during the catch-up.

### Audits, bases and joins

`valley-rejoin-1k` with 400 devices, uplinks of 2,500 kbit/s, 5 invitations, `relay_valleys=4`, `lead_time_s=10` and `omit_idle_logs=true`. A log of every
frame showed three causes. Packing is a smaller one: deltas and pulls together were 0 to 4% larger.

| Cause | Change | Effect with seed 1, single runs on 9 shared cores |
|---|---|---|
| The relays restart with the outage, so each device audits every mirror in the first 10 s | `2f118ef` postpones that audit under congestion | Circuits 2.7 to 1.5 MB; p99 78.6 to 77.7 s |
| A LAN gets a group as a pull, and again as a delta | `329f77f` shares the pulled state as the base | Repeats 4.0 to 2.5 MB; p99 75.8 s, against 69.2 s without mirrors |
| A joiner whose relay is the mirror pulls the history at catch-up priority | `fbb1203` makes that pull urgent | In the simulated test, 47 s to 3.1 s |

The first change did nothing at first. The lab's warm-up ended before the devices' first audits, so they were still pending at the rejoin. With mirrors it now
lasts 22 s. The first row compares the postponement before and after that correction; the correction was not run alone.

The other two changes then alternated with the first on an idle 32-core machine, with seeds 7, 8 and 9 and three scenarios at a time. No run had a violation.

| Scenario | Build | p99, s | From relays, MB | Repeats, MB | Slowest join, s |
|---|---|---|---|---|---|
| Every group mirrored; bounds 58, 50, 54 s | Before | 83.2, 73.5, 79.6 | 52.3, 47.1, 49.8 | 3.4, 4.1, 3.2 | 33.6, 24.4, 29.2 |
| | After | 80.7, 71.6, 75.6 | 50.8, 45.2, 48.1 | 2.2, 2.2, 1.8 | 9.5, 5.9, 11.0 |
| No mirrors | Before | 77.2, 67.9, 77.1 | 48.7, 43.0, 48.4 | 1.9, 1.6, 3.7 | 8.1, 5.6, 11.6 |
| | After | 76.8, 68.2, 72.9 | 48.2, 42.9, 46.0 | 1.6, 1.8, 1.6 | 8.6, 6.0, 11.6 |
| [Reduced `valley-storm`](saturation.md#a-reduced-storm), long / short | Before | 95 / 89, 93 / 96, 89 / 76 | 48.3, 46.6, 45.1 | 6.2, 5.6, 4.1 | 25, 27, 29 |
| | After | 92 / 77, 91 / 87, 97 / 85 | 47.3, 47.8, 46.0 | 5.2, 7.8, 4.2 | 31, 23, 29 |

Mirrors still cost 4 to 5%. The storm shows no change beyond its spread. A first attempt with six scenarios at a time ran out of memory and gave no usable figure.

## Left open

A device whose root was on no relay when its user was invited has no envelope. It gets the secrets of the invitation, and
later ones when a member next comes online.
