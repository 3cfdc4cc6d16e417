# A long gap before a live entry

**Status:** built in `7316d148`, and reverted. Beside the later changes to a relay's memory, one run of `a_long_return_repeats_under_a_tenth_of_its_backlog` wasted 10.1%, and 11.0% on the next
base, where a short gap no longer renewed the claim. The limit is 10%. Whether the gaps or the test's variation cause that was not traced.

## Problem

At 8,000 devices, the live p99 of a catch-up is 56 s, and 41 s with mirrors. Its tail is a group's entry with over 24 missing predecessors, which waited for the group's whole backlog.
By calculation from the reference's Zipf exponents, 3% of the live group entries have such a gap after 6 hours, and about 20% after 72. In `valley-300-real`, nearly half of the backlog comes by fills although every group has a mirror.
A mirror's pulls already fetched the newest logs first.

## Options

| Option | Outcome |
|---|---|
| Each device requests the whole gap | [Measured earlier](fetching.md#gaps): every phone of a LAN fetches a copy, without credit. |
| The whole group moves to the class `Newest` | Not built. After 72 hours most groups would. |
| A fill of the newest logs | Not built. It needs another upload, and the relay already holds the chunks. |
| **The gap is the group's next part** | Built. It has a claim and credit like any part, and uses `FetchGap`. |

## Measurements

In `a_live_entry_after_a_long_gap_passes_the_backlog`, 8 readers lack 60 kB of one log and 1.2 MB of others. The gaps alone occupy the uplink for 12 s. A mirror's pulls take 21 s in every row.

| Each row includes those above it | The live entry | The whole backlog |
|---|--:|--:|
| Before | 250 s | 251 s |
| The gap is a part | 31 s | 251 s |
| Its claim does not wait for the phone's open part of `Backlog` | 25 s | 251 s |

The simulated long return has gaps of about 100 entries, which make up a quarter of its bytes. These are all bytes that the phones received, and the time:

| | Seed 1 | Mirrored | Seed 2 | Mirrored |
|---|--:|--:|--:|--:|
| Before | 6.16 MB; 390 s | 6.21 MB; 390 s | 6.28 MB; 410 s | 6.09 MB; 370 s |
| Gaps as parts | 6.27 MB; 380 s | | 6.30 MB; 400 s | |
| After a holder's timeout, a gap gets only spare credit | 6.24 MB; 380 s | 6.61 MB; 430 s | 6.03 MB; 370 s | 6.26 MB; 380 s |

The mirrored runs cost 3 and 6% more. Of the first, 0.23 MB are circuits, which vary as much between seeds. By reading, the first chunk of a gap also holds the end of another log, and is sent again.
The answers to `FetchGap` count as deltas in that commit instead of pushes, which lowers the share of waste that `a_long_return_repeats_under_a_tenth_of_its_backlog` computes. With the old attribution its mirrored run has 11%.

`valley-300-real`, one run each, on a host at a load of 50 to 300. The times vary more with that load than with the change, and a run has only a few long gaps.

| | No mirrors: before | After | Mirrors: before | After |
|---|--:|--:|--:|--:|
| Catch-up p99 | 74 s | 64 s | 67 s | 70 s |
| From the relays | 29.2 MB | 28.3 MB | 29.2 MB | 29.4 MB |
| Live p99 | 12.7 s | 10.6 s | 10.8 s | 10.0 s |
| Group entries after a gap that took over 5 s, to devices linked for 10 s or more | 4, of 23 s | 0 | 5, of 17 s | 1, of 10 s |

## What remains

Nothing was measured at 8,000 devices or in the flood.

- A link gets 128 KiB and then 1 KiB/s in the early classes, so the gaps of a flood will often count as backlog.
- A gap whose chunks have yet to cross the backhaul waits for them.
- Half of the deliveries over 5 s in these runs were written at the time of the invitations, and have no gap. They were not traced.
- Public entries after a gap take 6 to 13 s.
