# A large write during concurrent removals misses the delivery time

**Status:** fixed. [The last cause](#claims-after-a-change-of-key) was claims.

**Found by** the simulation.

**Symptom.** 300 kB do not cross four links of 32 kB/s within 60 s while two removals change the group's key.

**Cause.** The last key arrives about 16 s after healing, and each key restarts the transfers. Repeated updates, deltas and circuits then carry the same entries. In two traced runs, the author's link carried 0.8 and 1.0 MB.

**Fix.** Two changes were kept: `DeltaCancel` stops a failed delta, and a LAN link with a long queue sends smaller records. They lowered the failures from 35 to 16 of 100 seeds; an earlier build had failed 10, and that rise was not traced.

None of these lowered the mean of about 53 s in 14 to 40 seeds: urgent circuits for all services; no repairs or deltas while a backlog passes; no backlog for a port with open circuits; refusing large deltas; not publishing writes again on a new channel; shorter pauses between rounds; shorter waits for claims; a larger share for the leading circuit; pulls in both directions at once.
[Earlier attempts](../delivery-failures.md#key-changes-during-a-transfer) failed too. Keeping a circuit across a change of key was not tried.

Two later changes lowered the failures to 6 of 100, and the mean from about 50 s to 41 s. Byte counts per link showed that the author's
updates ended at a relay on a channel that nobody else had joined, so that only circuits carried the write after the last key. The author
now publishes the writes that were confirmed in the last 30 s again on a new epoch's channel, and a small channel postpones repairs while
a backlog passes. Alone, the first gave 42.9 s in 18 seeds. The costs: a write that is followed by a change of key within 30 s is sent
twice even if it had arrived, and a repair can start up to 20 s later.

On top of those, none of these helped in 40 seeds: no claims at all; no claims for offers above 32 KiB; claim replies of at most 32 KiB;
refusing deltas above 32 KiB during a pull; a leader weight of 15; two delta failures instead of six; an idle timeout of 3 s. Without
them, deferring a delta until the source's pull ends gave 54 s. Keeping private topics out of tunnels left the mean as it was, with 3 failures in 100.

The remaining failures, 9 of 100 at 7a91121, were traced to the bytes of each frame type and circuit on each link:

| Waste | Change |
|---|---|
| Each saturated hop delayed control frames by 0.7 to 0.9 s, so a key took up to 13 s to cross three. | A LAN link with a long queue halves its whole window. |
| Receipt circuits found a partner whose digest was expected to become equal, and carried the write up to six times at interactive priority. | No receipt circuit is connected while a backlog passes. |
| Tunnels, sessions and earlier circuits pulled the entries that updates were delivering. | Updates hold the topic's lock. |
| A member that joined the channel late got only the end of the updates, could link none of them, and pulled everything again. | A small channel retains a large backlog for 20 s, and sends it from the start. It requests no delta meanwhile. |
| Updates ended at a forwarder that shared the group in a session, and each batch that it pulled made the delta for its subtree obsolete. | That forwarder gets the updates, and the head does not move while they pass. |

All 100 seeds pass. A build that also reduced the window toward relays and sent retained backlogs to joiners passed 200 seeds, with a mean of 35 s against 43 s;
5 of them took over 47 s. On that build, 500 generated seeds and `village-faults` passed. In one run of `valley-storm-400` on a saturated host, long backlogs took 88 s
and short ones 74 s at p99, as before, and the slowest join 46 s, against 24 to 31 s before and 30 s on a similar build.

The costs: a small channel holds up to 40 s of backlog in memory; a repaired port may get a backlog that it has; a receipt can come up to 20 s later, and a pull
2 s later; after a long queue, a LAN link whose delay stays high carries half as much. Delaying the author's backlog by 6 s after a new key did not help (45 s in 32 seeds).
Reducing the window from a delay of 200 ms starved a link whose delay had risen for another reason. Reducing it toward a relay failed two tests of prefetching, and a retained backlog delayed
the first message of a joiner, which therefore gets none. Claims still make members wait for holders several slow hops away.

**Test.** `large_write_during_concurrent_removals_passes_with_every_seed` runs 100 seeds. All must pass, and at most 8 may take 45 s or more. `groups::slow_links::a_delta_crosses_a_slow_link_once`,
`a_post_passes_a_backlog_on_a_slow_link` and `large_write_during_concurrent_removals_mostly_arrives_within_45_s` cover the earlier changes.

**Later failures.** About one seed in 200 still missed 60 s: 2 of 500 at 0fe6f77 (offsets 157 and 231; mean 37.0 s), and 2 of 156 at 5a5bebb (offsets 99 and 152; mean 36.3 s).
In offset 99 the author's upload slows its control sessions while members start further epochs, so it gets the last key 32 s after healing.
A rekey jitter 4 or 8 times as long had no failure in 200 seeds each, but raised the mean to 38.4 and 38.0 s, and the runs above 50 s from 19 of 500 to 16 and 9 of 200.
That adds no margin and delays every rekey, so it was not kept.

## Claims after a change of key

300 kB need 9.4 s on one slow link, and 12 to 15 s as fragments over four. The author gets the last key 10 to 27 s after healing, so 25 to 42 s is the least for these keys.
In most of the slowest runs the updates had reached nearly every member by then. The rest of the time went into claims:

- A holder's pull waited for the updates, and other members waited two timeouts of 3 to 4 s for it, again for each pull of a few hundred bytes.
- A reply holds all that the holder has stored since its claim, crosses each hop whole, and cannot be cancelled. Replies arrived up to 31 s after their claim. One link carried 1.2 MB
  of them, and the author got 320 kB of them.

The check samples the time in steps of an eighth, so 47 s means 42 to 47 s.

| Change | Seeds | Mean | Over 42 s | Slowest |
|---|--:|--:|--:|--:|
| None | 200 | 37.2 s | 30 | One failed |
| A late port starts from the first version that had its digest | 48 | 36.5 s | 6 | 53 s |
| That, and no claim for 30 s after a timeout | 48 | 34.7 s | 3 | 59 s |
| That first change, and replies of at most 32 KiB | 48 | 35.0 s | 4 | 47 s |
| The same with 64 KiB | 100 | 35.5 s | 12 | One failed |
| The first three together | 48 | 34.0 s | 2 | 47 s |
| Only: no claims at all | 100 | 32.3 s | 1 | 47 s |
| Only: no claims for 60 s after a change of key, unless the relay is congested (kept) | 400 | 32.3 s | 2 | 47 s |

A smaller reply only moved the bytes into a circuit to the same distant holder, although the waiter had a fast link to a mirror.
The cost: for that minute, each phone of a LAN fetches the group through its relay. That was not measured in a scenario.

What remains for another design of catch-up:

- A claim compares neither the path to its holder with that to the relay, nor the reply with what the waiter holds. That also applies without a change of key.
- Each key restarts the upload, so the author's link carries 0.6 to 1.1 MB. Chunks that are named under an epoch's key keep that cost.
- A member that missed the first 17 kB could link none of the next 297 kB, and pulled them again. Backlog that does not attach should be kept like a live entry.
