# Delivery failures in the simulation

Eleven of the seeds 1100000 to 1119999 failed the delivery check (P4), and a twelfth had the same cause under another check.
Later sweeps added more. All times are simulated. Each figure is one deterministic run; a change of timing reshuffles a seed,
so a single seed shows a cause but not a gain.

| Cause | Seeds | Test |
|---|---|---|
| [A declined circuit counted as a try](#claims-and-exhausted-repairs) | 1102109, 1103374, 1105066, 1113924, 1115593, 1115783 | `lost_claim_request_after_a_recovery.ron`, `deferring_partner_of_an_exhausted_repair.ron`, `fork_proof_behind_a_lost_claim.ron`, `router::tests::repairs` |
| [Duplicate pulls on a slow link](#duplicate-pulls-on-a-slow-link) | 1107689, 1108706, 2010073 | `session::locks::tests`, `many_subscribers_behind_a_slow_bridge.ron` |
| [The same bytes several times](#the-same-bytes-several-times) | 1108706, 3028213 | `duplicate_circuits_on_a_slow_link.ron`, `writes_sent_again_behind_their_first_copy.ron`, `large_write_during_a_crash_of_a_forwarder.ron` |
| [A period without a key deleted the checkpoints](#key-changes-during-a-transfer) | 3052418 | `large_write_during_concurrent_removals.ron`, `member_without_an_epoch_keeps_its_checkpoints_until_it_leaves` |
| [A delta in transit counted as stalled](#a-delta-in-transit) | 3025471 | `delta_part_crosses_three_slow_links.ron` |
| [Abandoned deltas](#abandoned-deltas) | 3035948 | `ports_that_leave_at_once_do_not_queue_deltas_at_the_source` |
| [Urgent circuits starved the others](#starved-circuits) | A scenario | `router::outbox::tests` |
| [Timeouts added up behind stalling members](#members-that-stall) | 1106391, 1107246, 1116492 | `a_member_is_repaired_behind_40_that_stall_whatever_the_limits_on_circuits` |
| [A deletion proof outlived its entry](#orphan-proofs) | 2005436 | `deletion_proof_outlives_its_entry.ron` |
| [A linked device never got the account keys](#a-lost-grant) | 3090512 | `lost_grant_before_a_restore_of_the_primary.ron` |
| [Unrelated wrong clocks prevented a correction](#four-wrong-clocks) | 3067719 | `four_authors_with_clocks_ahead.ron`, `reader_ahead_of_four_wrong_clocks.ron` |
| [Errors of the model](#errors-of-the-model) | 1111981, 2007077 | `follow_on_a_device_that_is_never_linked.ron` |

Failures are too rare to steer by, so an uncommitted patch printed every run that took 20 s or more. To follow one, run its seed with
`RUST_LOG=trace,shardfeed_wire=off`; the line `adding a channel` relates the channel ids of different nodes.

## Claims and exhausted repairs

Three faults combined:

1. The wait for a LAN claim follows the expected size, which follows the difference in weight. A recovered user's weight includes
   a delegation number of about 30 million, so every wait for that user had the maximum of 30 s.
2. The waiting phone declines its circuits and reports `Deferred`. The forwarder took each for a try, ran out of partners, and paused for 40 s.
   It did not react when the deferral ended.
3. A reply that arrived after the timeout cancelled the exemption of the next circuit, which then waited again.

A difference above 2^20 now estimates nothing, and the end of a deferral makes a port new. A forwarder cannot see every reason for a
declined circuit, so an exhausted repair also retries after 4, 8, 16 and 32 s. The six seeds then converged in 1 to 21 s.

In 1102109 the claim's request was never answered. By reading, `Held` can form a cycle of holder directions after a phone restarts.
That was left, because it now costs one timeout of about 3 s.

## Duplicate pulls on a slow link

A transfer of 10 s over a 32 kB/s link took over 60 s. A lock review saw no progress, further pulls started over the same link, and the next review saw less.
Meanwhile each forwarder below that link took the slow round for a stall and opened up to 64 circuits through its parent, which all
led to the same subscriber. One run opened 950 circuit ends in a minute.

| Change | 1107689 | 1108706 |
|---|--:|--:|
| None | >60 s | >60 s |
| Fragments count as progress in the lenient reviews | >60 s | 42 s |
| A new holder gets a whole interval, all holders count, and a pull that repeats another is cancelled | 42 s | about 60 s |
| The review keeps the fastest pull and resets the other circuits | 42 s | >60 s |
| One circuit a round through a parent whose link is busy (all kept) | 26 s | 29 s |
| That, and only twice as many pulls at each review while the holders are alive (dropped) | 26 s | 42 s |

Four times as many pulls per review changed none of 14 slow seeds, and a threshold of 4 KiB for fragments none of 13; both were dropped. Limiting the
circuits through backhaul too failed `two_honest_members_meet_whatever_the_others_do`, where the repairs themselves keep that link busy.

## The same bytes several times

1108706 failed again after other changes of timing, and a single seed could not rank the remedies. Neither could 400 seeds with two extra
writes of 300 kB each: at most one failed, and the mean stayed between 13.4 and 13.6 s. What worked was to run a minimized script under 24 other values of `seed`.
Cells give the failed runs of 24, and the mean seconds to converge, with a failure counted as 60.

| Change; each row includes those above | 1108706 | 3028213 | 3052418 |
|---|--:|--:|--:|
| None but the [separate schedulers](#starved-circuits) | 12, 57 s | 20, 60 s | 5, 45 s |
| A channel's circuits share one turn, of which the leader gets three quarters; [arriving deltas are kept](#abandoned-deltas) | 0, 46 s | 11, 60 s | 3, 41 s |
| Overtaken pulls are reset; a slow delta that the head overtakes leads to a repair | 0, 42 s | 9, 59 s | 2, 42 s |
| A phone sends its parent only the later copy of a repeated update | 0, 42 s | 0, 52 s | 0, 38 s |

Round-robin among circuits was the common cause. With 30 circuits and a quantum of 32 KiB, a round of a 32 kB/s link took 30 s, every lock
review saw a stall, and each started more pulls. Limiting the requesters had failed before, because they cannot tell a slow path from a stalling peer.
The node in front of the slow link can make one transfer finish without knowing either.

The last row has another cause. A change of parents makes an author publish its writes again, while the first copy is still queued. That copy follows a lost
update, so it does not attach, and each receiver then also asks for a repair.

| Dropped | Result |
|---|---|
| A lock review needs 48 KiB instead of 128 KiB, and an ignored lock admits only three times as many pulls | 1 to 2 s faster |
| A forwarder answers its parent with a delta that it has already requested | Nothing on top of the last row |
| The first 8 KiB of a circuit take every second turn | Within 1 s |
| No delta for a port with an unacknowledged backlog, or a repair instead | No gain; the first made two more of 48 runs fail |
| A port is not sent again the chunks that it has been sent | 6 or 7 instead of 8 of 16 variants of the whole seed 3052418 failed; it needs memory per port |

The minimized script of 3052418 then passed, but the seed did not.

## Key changes during a transfer

In 3052418 a revocation and an exclusion are concurrent, and 300 kB must cross four links of 32 kB/s. The key changed until 28 s after healing:

- The author's upload fills its link's window, so a control frame took 0.8 to 1.5 s on that hop alone. The two removals met after 10 s.
- Their union has no safe epoch. Three members started one, because their jitter of under 1 s is shorter than a control session.
- A mirror learnt of the revocation from the root first and copied it. That changed the removal digest again, and four more epochs followed.

The transfer then took another 28 to 42 s in 18 variants, if it ended. A member without a safe epoch *unsubscribed*, as if it had left.
That deleted its checkpoints, so the author did not publish its unconfirmed writes again, and earlier bases were unknown.
The next epoch also did not count as a rekey, so its control channel was not urgent. And the circuits of an obsolete key were finished, not reset, so their queues drained first.

Cells give the failed runs of the whole script under other values of `seed`, and the mean seconds, with a failure counted as 60.

| Change | Failed | Mean |
|---|--:|--:|
| None | 55 of 100 | 58.8 |
| Only: the checkpoints are kept | 29 of 100 | 55.4 |
| Only: the next epoch is urgent, and urgency lasts 10 s instead of 2 s | 30 of 100 | 56.9 |
| Both | 21 of 100 | 51.2 |
| Both, and circuits are reset, but urgency lasts 2 s | 16 of 100 | 53.2 |
| Both, and circuits are reset (kept) | 15 of 100 | 50.6 |

The seed itself takes 37 s, but this topology [still misses 60 s](checking.md#open-failures) in one variant of seven.
The following were tried on top of the last row, which failed 7 of the first 48 variants (51.0 s) and 3 of the first 30 (49.9 s).

| Dropped | Failed | Mean |
|---|--:|--:|
| A link with over 600 ms of queueing uses a quarter of the minimum window and record size | 4 of 48 | 49.2 |
| An author with large unconfirmed writes joins the new channel 5 s later | 6 of 48 | 49.3 |
| Backlog updates that do not attach are imported again after each change | 7 of 48 | 50.9 |
| A subscriber that is pulling refuses deltas above 32 KiB | 3 of 30 | 49.9 |
| Those four, and all circuits of services are urgent | 2 of 48 | 48.0 |
| The author's delay (4 s), and 1 s more before a member starts an epoch | 8 of 48 | 49.6 |
| A `divergence_timeout` of 4 s | 6 of 48 | 50.3 |
| A quantum of 8 KiB, and equal weights for shared and other backlog | 10 of 48 | 51.5 |
| Those deltas are refused, and nothing is published again on a new channel | 12 of 30 | 57.2 |

The first is the most promising, but it affects every congested link and was not measured in a scenario.
Omitting a copied revocation from the removal digest was not tried, because it changes which stored epochs are safe.

## A delta in transit

Minimizing 3052418 again gave a script without any key change. A part of a delta is at least one signed run, here 68 kB, and each hop receives it whole.
Over three links of 32 kB/s the first part takes 6 s. The forwarder gave up after 4 s, and its repair shared those links with the rest of the urgent delta.

| Change | Failed of 48 | Mean |
|---|--:|--:|
| None | 3 | 46.7 |
| Twice the timeout, for an urgent delta among at most 8 ports without congestion (kept) | 0 | 35.3 |
| Three times, for any delta among at most 8 ports | 0 | 35.3 |
| That, and twice the timeout for a repair's round | 0 | 42.7 |
| Only the smaller window on a link with a queue | 0 | 40.3 |
| Only: the first 4 KiB of a circuit are interactive | 0 | 43.3 |

3025471 took 59 s, 47 s with the changes of the previous section, and 33 s with this one. Of 48 variants, 3, 0 and 0 failed, with means of 42.7, 40.8 and 37.9 s.

## Abandoned deltas

In 3035948 faulty joiners reconnected about once a second. For each, the relay requested the whole group as an urgent delta, and dropped it when the
port left. No message stops a source, so an honest member's link of 32 kB/s was full for two minutes and its own messages waited. A delta now stays until it
has arrived, and later joiners share it. The seed converges in 8 s.

## Starved circuits

In `aged-village.toml` with `history.entries_per_member=600`, a new device never got a group that its user joined while it fetched its history.
Its control circuit was not urgent, and made no progress for 64 s, until about 40 urgent circuits had ended. The link gave the router turns for backlog,
but the router chose from one scheduler, in which the urgent class was nearly always next. It also held back a short message of backlog for as long as any flow had data.
With one scheduler for each priority, the entry arrived within 30 s. Two runs failed before, and one passed after.

That change of timing made `a_public_backlog_crosses_the_relay_once` fetch 2.5 MB instead of 1.5 MB, through two older races between the generations of a claim.
A holder that was fetching again named the generation after that fetch. And a phone passed a generation whose reply arrived while its claim was queued.
Two of six network seeds exceed that test's limit by 1%, before and after.

`village-rejoin.toml` on 8 cores of a shared machine, in seconds. The builds alternated, but not all in one series.

| Build | Runs | Catch-up p99 | Mean p99 of public topics |
|---|--:|--:|--:|
| `393cbe7` | 6 | 5.5 to 6.7 | 3.6 |
| All changes, without the two rules for generations | 6 | 5.4 to 6.7 | 3.7 |
| With them, and no reply that nobody awaits advances the generation (dropped) | 6 | 5.2 to 6.5 | 4.6 |
| With them (kept) | 3 | 5.8 to 6.7 | 4.1 |

## Members that stall

Any byte on a link extended a delta to 20 s and a round to 16 s, and a crawling peer always sends some. Worse, each move of the head left every port without a
version, so it waited up to 16 s for a delta and began again at round 0. Faulty members move the head often.

`simulate --faults crowd --seed 0`, without the final probe. Cells count the runs that had not converged at that time.

| Change | Seeds | 20 s | 25 s | 32 s | 41 s |
|---|--:|--:|--:|--:|--:|
| None of these | 200 | 37 | 25 | 17 | 5 |
| Progress needs 16 KiB per 4 s; a stalled round 0 skips round 1; truncated rounds are shorter | 240 | 30 | 16 | 3 | 1 |
| That, and no waits once a channel's stalls are frequent | 240 | 19 | 7 | 2 | 1 |
| That, and repairs then start at round 2 (dropped) | 240 | 10 | 4 | 2 | 1 |
| Instead, links that have sent a burst go first | 240 | 8 | 4 | 2 | 1 |
| That, and no backlog for a port that does not acknowledge (kept) | 400 | 11 | 4 | 2 | 0 |
| The same on the seeds 1000 to 1999 | 1,000 | 45 | 17 | 6 | 2 |

None of the last 1,000 failed; the slowest took 53 s. Shortening truncated rounds has no effect at the default `max_round_circuits`.
All of this applies only at a relay that is not congested, and was not measured in a scenario.

The slowest runs that remain have a relay whose 125 kB/s are full of traffic for faulty peers. Sessions have a weight of 3 there, against 32 each for
urgent circuits and continued transfers. In seed 1588 a pull of 13 kB from the relay waited 48 s. The weights were left, because they decide a mass catch-up.

## Orphan proofs

A deleted entry travels as a digest behind its deletion proof, and the tombstone entry follows in a later batch. In 2005436 the transfer ended between them,
and both holders of the tombstone were rolled back. One node had erased the post and two showed it, with equal fingerprints.

A proof whose entry is not stored now has a head, which the entry replaces. No record of the wire format changed. Refusing the digest until the tombstone has
arrived was rejected, because a log arrives in order and the tombstone comes later.

## Budgets that end

In 3024887 a full mirror declined a message just after a change of epoch. Such a refusal names no author, so the session did not record it and missed its end.
Every refused record now refreshes the topic's refusals (`full_mirror_changes_its_epoch.ron`).

In 3033569 a relay evicted a topic, answered a pull with what remained, and refilled it. By reading the trace, its next advertisement overtook the response, and equalled the one before
the eviction, so the requester saw no change. Any advertisement during a pull now counts. Only that seed covered it.

## A lost grant

In 3090512 a new device was restored to a backup from before its pairing, and a restore of the primary then dropped the link code. The root listed the device,
so it counted as linked, but without the account secret it never shared a setting. By reading, a lost grant and an expired code had the same effect.

The primary now also seals the account keys to that device in the keyring, in the transaction of the link. Keeping the codes across a restore was rejected, because it covers
neither an expiry nor an older backup. If a rollback loses every copy of that entry but not the link, the device still needs a new code.

## Four wrong clocks

In 3067719 a reader whose clock was ahead received posts of four authors whose clocks led by 44 minutes to 24 years. After its correction, any four authors
in the future made it take its own clock for wrong, so those posts stayed on top. The four must now agree within a sixteenth of their lead, or 10 minutes.
A log that is ordered by its arrival does not count; that rule alone fixed the minimized script, but not the seed.

This remains a heuristic. Four authors with the same error look like a clock that is behind. And a clock that is set back by hours now
reorders a sparse timeline more often, until it is corrected.

## Errors of the model

| Seed | Error |
|---|---|
| 2007077 | A follow on a device whose link a recovery had voided counted as its user's. The user now repeats it, as after a revocation. |
| 1111981 | A primary that had recovered before a revocation repeated it with lower cut-offs. The model expected that only of a later recovery. |

## Not explained

One large scenario once ended with a member that lacked entries of a public topic. Reading the session's pulls, locks and claims found no state that lasts,
and that run was not reproduced.
