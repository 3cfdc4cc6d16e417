# Prefixes and excerpts

Times are single runs of the optimised debug build on four cores of a shared 32-core machine, at a load average of 20 to 90.

## Problem

A head could end any [range](history.md) of its log. A follower that took a relay's newer range hid the posts that it had shown, and never
compared them with that range, so a fork passed unflagged. A node with an interrupted newest-first transfer got nothing from a neighbour that held
the first 300 entries, and both reported being in sync.

## Design

A head again means sequences 1 to n. The first page of a new phone or a joiner comes from excerpts, which no replication decision reads.

| Question | Chosen | Rejected, unmeasured |
|---|---|---|
| Where are excerpts stored? | In `entries`, beyond the head. Timelines, replies, search and deletion need one more condition. | A table of their own needs a second copy of each index. |
| How does an excerpt join the prefix? | Its rows are inserted again, with new arrival positions. | Only moving the head: cursors and unread counts assume that a prefix arrives in order. |
| What happens to an earlier excerpt? | It stays, and counts against the author's quota. | Replacing it would drop a stranger's first reply with the second. |
| How does a live entry reach a joiner? | The running transfer extends the excerpt: 0.4 s behind 20,000 messages. | Completing a multicast entry from the excerpt. Its receipt would confirm what is not replicated. |

## What went wrong

- **Repeated excerpts stalled a link that drops every 20 kB.** Each pull began with the excerpt, so the interrupted batch was never resumed.
  The first fix asked for none while the store had any. A stranger's second reply then got no excerpt. A node now remembers, in memory, the
  topics whose unfinished transfer had excerpts, and forgets a topic with its subscription.
- **One hint per reply let a flood cost 16.9 MB** where the test allows 4 MiB. A further hint in the same hour now adds 48 KiB, up to 3 MiB per user.
- **Excerpts were sent twice.** A relay keeps only the last signature of a joined run, so the prefix's last run overlaps the excerpt. That run now
  carries digests for the overlap. Bytes through the relay, as a share of the content, for four followers on one LAN and 12 seeds:

  | Backlog per author | No excerpts | Overlap sent twice | Digests |
  |---|--:|--:|--:|
  | 20 posts of 4 kB | 101% | 106 to 118% | 101 to 114% |
  | 60 posts of 4 kB | 100 to 112% | 107 to 120% | 100 to 115% |

- **Twenty entries of each recent log are more than one page.** An excerpt now omits what is older than the twentieth log's last entry.

  | `aged-village`, a new phone's 20 newest entries | Before | After |
  |---|--:|--:|
  | 600 entries per member | 11.2 to 12.1 s (four runs) | 10.2 s |
  | 7,300 entries per member | 13.6 s | 13.1 s, on a saturated host |

  The lab polls for excerpts every 0.5 s, which these times include. The join had all announcements after 4.5 to 5.6 s.

## Not solved

- **The new phone misses its 10 s.** In a trace of the smaller run, the user's own topic takes the first 4 s, 262 kB of it a keyring whose older entries
  were not sealed to the phone. The control sessions of 41 groups take the next 3 s, and the excerpts about 2 s. Fetching only the keyring's last entries first would
  save about 2 s by calculation. It was not built, because settings would then be applied from something that is not a prefix.
  A later trace of `aged-village` with 600 entries per member took 10.7 s: pairing 1 s, 337 kB of the own topic until 3.5 s, public surveys until 5 s,
  control sessions until 9 s, and then the groups' surveys and excerpts. Only one group was surveyed before 9 s, although the first control sessions were answered at 5 s.
  In that run the phone's user joined a group 25 s after the link, and the phone, still fetching history, lacked that group's newest message 65 s later. That was not diagnosed.
- **A stranger's reply that is not among their 20 newest posts,** and lies beyond the 2 MiB that a hint fetches, waits for later hints or a follow.
- **A rebuild of a damaged store drops its excerpts,** because it exports the old store like a peer.
