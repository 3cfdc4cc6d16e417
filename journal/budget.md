# The storage budget

## Problem

The budget cut the oldest entries off every log, group logs included. With budgets of 4 to 8 MiB:

- One user's 6 MB of posts deleted 19 of a mirror's 20 undelivered messages.
- An unadmitted user's profiles, which were exempt, deleted 99 of an admitted member's 100 posts.
- The remaining ranges hid a fork, and the relay blocked the path to an author who was online.
- A relay with a full disk could not save a lower budget.

## Options

| Question | Chosen | Others |
|---|---|---|
| What is evicted? | A user's public logs, or the inbox. Refusal and forwarding already work by topic. | One unit for both: anyone can fill an inbox, and so make its owner the largest. |
| How are sizes known? | The author's total is an upper bound, and only the top of a heap is measured. | A column per topic needs a migration that reads every entry. |
| A small stranger, and a member who fits in no case? | The plan drops each victim that would fit again afterwards. | Strict order deletes a copy for nothing. |
| A forked log? | Its row and shard stay, without entries. | Deleting the row loses the flag, while the proof's marker still compares equal. |
| When is a user stored again? | When 125% of the size at the eviction is free. That size grows with each failed attempt. | A timer downloads the same user for ever. |
| A full disk? | A reserve file, made once less than 1 GiB is free. | Evicting by free space lets another program's log file empty the relay. |

## Wrong guesses

- **A phone can refuse like a relay.** A subscriber forwards nothing, so a follower behind it got no post in 60 s.
  The phone now subscribes to the root only.
- **Announcing the refusal is enough to clear `stored_elsewhere`.** The ack of the same step followed it and set 41
  marks again. A refusal now cancels the pending receipt.
- **Every neighbour hears of a refusal.** Another relay does only when it offers data. In 2 of 200 simulated runs the
  restored author was never fetched. The end of a refusal is now advertised.
- **A relay's new follower should restore an author.** After a restart nearly everyone counts as unfollowed, so this
  would displace authors at random. Removed without a measurement.

## Files before entries, and follows across a restart

At 0.5% over its budget, a relay with a month of history deleted the public logs of its 31 largest authors, while files kept half of the budget. A restart also
made every user unfollowed until a follower reconnected.

| Question | Chosen | Others, unmeasured |
|---|---|---|
| Do all files go before any entry? | Files go before admitted users, or before followed ones on an open relay. | Before everyone: a stranger's posts would delete the members' undelivered photos. |
| How far? | Down to an eighth of the budget: 12 GB on a disk of 128 GB, or a month of files | To zero: entries only grow, so an old relay would never hold an attachment again. |
| Also on a phone? | No. What it keeps for others can be the only copy of a handover. | |
| How are follows stored? | 256 rows of 9-byte id prefixes, written 60 s after a change, and once in 30 days per follow | A row per user: 44,000 writes during the first connections, and rows that each key copy scans. |

`a_relay_remembers_a_follow_across_a_crash_until_it_expires` and `relay_evicts_all_but_the_newest_files_before_the_posts_of_a_member` failed before the change.

## Handed-over files at the quota

A mirror at its quota evicted the only copy of a file whose author had left and erased it. It now marks the files of a completed handover whose author
is the sender or a former member, and evicts those last. Admission uses the same order.

| Question | Chosen | Others, unmeasured |
|---|---|---|
| How is such a file known? | A table, written with the receipt | The roster at each eviction: it loads every group of the sponsor, and misses a retired device. |
| Every file of a handover? | No | One between mirrors has the whole history, most of which the authors still hold. |
| How many? | The newest, up to half of the space that messages leave | All: a mirror does not know when members have a copy, so it could decline new files for ever. |

`mirror_at_its_quota_keeps_the_last_copy_of_a_handed_over_file` failed before the change.

## Open

Without an admission list, many small free identities outlast one large member. An author hears of an eviction only
from a neighbour.

At its budget, a mirror evicts the files of a handover like any other, and their sender may have erased them after its receipt. That was so before, at half of the budget.
Evicting files before entries lowers the threshold to an eighth. Skipping marked files there is untried: each eviction would pass over all of them, and
`is_newer_than_next_eviction` would have to skip them too. At the quota, handed-over files beyond the limit above, and those that an earlier release took, are evicted by age.
