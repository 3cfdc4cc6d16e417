# Short absences go first

## Problem

In `valley-storm` at 8,000 devices, backlogs of half an hour took 44 s at the median and 68 s at p99, for a bound of 10 s. Traces of `valley-storm-400` showed four causes.

| Cause | Evidence |
|---|---|
| Size is a poor rank. A long backlog looks short while its offers are missing, once its LAN has delivered a part, and on a new link. A short one in a village reports 16 times its size whenever a neighbour arrives. | A short device reported 1 MB for 64 kB, and waited behind long ones. |
| Fetches without credit exhaust the budget after a crash and after the return. | Neither relay granted anything from 36 to 45 s, nor from 54 to 57 s. |
| Phones that lose a relay together take each other as parents, which ended their hold on claims. | 785 claims were granted from 36 to 39 s without a grant of credit. A router test reproduces this path; its share of those is not known. |
| After a holder's timeout, a second copy waits in the last class for up to 25 s. | Short devices requested credit as `File`. |

## Changes

The simulated storm had 14 long and 6 short households of two phones, 12 groups, and two relays of 50 kB/s, one of which failed for 20 s. It replays exactly, and ran with one seed.
It took a minute of processor time and separated the variants by 2 s, so it is not kept as a test.

| Change | Short households | Last long one |
|---|---|--:|
| None | 10, 15, 16, 20, 22, 23 s | 72 s |
| **The absence ranks before the size** | 8, 12, 17, 18, 20, 21 s | 72 s |
| With that, **a reserve beyond the budget** | 10, 12, 14, 19, 21, 21 s | 72 s |
| With that, **no last class after a timeout** | As the rank alone | 72 s |
| With that, no failback during a short backlog; not kept | As the rank alone | 72 s |
| **Claims are held until a parent leads to a relay,** alone | 10, 15, 16, 20, 21, 25 s | 72 s |
| All five | 10, 12, 14, 19, 21, 21 s | 71 s |

Only the rank gains there. That network has no village, so the other three are kept for the traces and their router tests.

`valley-storm-400` ran with all five changes or none. Compilers saturated the machine in every run, and the time of the set-up shows by how much. Only the first pair was lightly enough loaded to compare.

| Seed | Changes | Set-up | Short: p50; p99 | Long: p99 | Violations | From relays |
|--:|---|--:|--:|--:|--:|--:|
| 2 | None | 96 s | 21.9 s; 46.9 s | 72.9 s | 0 | 35.7 MB |
| 2 | All | 141 s | 16.1 s; 36.5 s | 72.9 s | 0 | 35.8 MB |
| 2 | None | 112 s | 54.7 s; 69.8 s | 110.6 s | 16 | 43.3 MB |
| 2 | All | 168 s | 51.4 s; 62.0 s | 110.6 s | 3 | 44.5 MB |
| 7, not used for tuning | None | 214 s | 58.4 s; 87.2 s | 124.7 s | 288 | 42.5 MB |
| 7 | All | 194 s | 63.2 s; 74.3 s | 127.0 s | 320 | 41.6 MB |

`valley-rejoin` was not run. All of its devices have a long absence and no relay fails, so none of the changes applies.

## Options

**Measuring the absence.** The time of the newest entry of another user needs no saved state, and put all 375 returning devices into the right half hour. A group's base includes a device's own offline writes.
A time taken at each reconnection would turn a long absence into a short one when a phone flaps.

**A holder inherits no rank.** A claim is sent only on credit, so nobody waits for a holder that waits for credit. A forwarding phone passes on the flag of its first request.

## What remains

**A granted short fetch waits at the relay.** After the crash the survivor's load was 1.1 MB for 7 s, and a fetch of 1.6 kB took 10 s. A link's first turn has a weight of 3, and the further turns of long fetches have 32.
Giving the granted bytes of a short absence that weight was not built. The load comes from claims that were granted before the crash, and from a budget that had risen to 4.3 windows just before it.

**A restarted relay** serves a claim of each returning phone before it meters, and its inbound link is full of fills for 13 s.
