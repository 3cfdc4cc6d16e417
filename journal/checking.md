# Checking the promises

A check that passes means little until it has been seen to fail. This page records what the checks in
[docs/checks.md](../docs/checks.md) found, and which deliberate defects they catch.

## Deliberate defects

One uncommitted build selected each defect by an environment variable. Cells count failed runs.
The history checker ran seeds 1 to 3 with `--rounds 2 --round-duration-s 10`; the simulation ran seeds
from 0. With no defect selected, both passed every run.

| Promise | Defect | History checker | Power loss | Simulation |
|---|---|---|---|---|
| P1 | `PRAGMA synchronous = OFF` | 0 of 3 | First loss on both machines: `WestRelay lost entry 1` | 0 of 50 |
| P1 | `stored_elsewhere` is always true | 2 of 3: `no other node holds it` | Failed, but in a build that also had the receipt bug below | 0 of 50 |
| P2 | `attach_run` does not compare the previous hash | 0 of 3 | Not run | 0 of 50 |
| P2 | In logs longer than 8, the first entry of a received run of 3 or more is dropped | 3 of 3: `shows entry 24, expected sequence 23` | Not run | 14 of 50 |
| P2 | A conflicting run counts as a duplicate | 3 of 3: `forked=false` | Not run | 2 of 50, as P4 |
| P3 | Multicast frames are not sealed | 3 of 3: `the links of WestRelay contain [ControlEntry, Signature, Ciphertext]` | Not run | 0 of 50 |
| P3 | The sync key never changes and an excluded node stays subscribed until it restarts | 2 of 3: `the files of Excluded contain [EntryHash, Signature, Ciphertext]` | Not run | 0 of 300 |
| P4 | The router schedules no repair | 3 of 3, while joining | Not run | 45 of 50 |
| P4 | The same from 12 s after start-up | 3 of 3: `Admin lacks entry 1, which LinkedDevice holds` | Not run | 39 of 50 |

- SIGKILL keeps the page cache, so only a power loss detects a missing fsync.
- Omitting the comparison of the previous hash changed nothing that either check observed. The defect
  in the next row was added to produce actual gaps. Honest sessions compare hashes before they request
  a run, so only a crafted request reaches that comparison. The store test
  `run_that_continues_another_branch_is_not_appended` makes one, and fails with the defect.
- The simulation sees neither messages nor ciphertext on an excluded node. Only the history checker
  covers that part of P3.
- With the second P3 defect, one earlier run ended because a node exited without a log message. The
  checker lost the exit status and now reports it. The cause is unknown; it did not recur in 54 runs.

## Bugs found

The first power loss, at 2912cd5, failed verification on 8 of 17 machines. No entry was lost.

| Machines | Violation | Cause | Fix |
|---|---|---|---|
| 3 | P1: a message was `stored_elsewhere`, and only its author held it | A circuit could lead back to the node that opened it, which then confirmed its own entries | A node resets a circuit that starts with one of its own ephemeral keys. That happened 16 times in the next 25 machine-minutes. |
| 5 | P2: a list showed entry 257 after entry 32 | Entries that arrived between two pages sorted on both sides of the cursor | The cursor holds the arrival position at the first page |

After both fixes, 80 power losses passed. The code that opens a store then changed so that a node
starts on a full disk, and the 240 of the published result ran at f0d6457. The 51 seeds ran at 498a129.

## Damaged stores

A throwaway script damaged a store of 320 entries (three times in four by one bit, otherwise by one
page), started the binary beside a peer, and required the same user and entries within 12 s.

| Trials | Failures | Cause | Fix |
|---|---|---|---|
| 1,000 | 4 did not start | A changed column name in the schema | A statement that does not compile at start-up means damage |
| 1,000 | 2 failed every list | The same, in a column that start-up does not read | Columns are compared with the schema at every start |
| 1,000 | 2 hid one entry | A changed position in the timeline index | Timeline rows have a checksum, which the full check verifies |
| 2,000 | 2 started without their identity; 1 hid 12 entries | A changed namespace of the device keys; a lowered position counter | Namespaces have a checksum; keys and the counter are checked at every start |
| 2,000 | None; 1,953 rebuilt the store | | |

Each round found rarer cases, so more probably remain. Stores above 8 MiB, which are not checked in
full at start-up, were not part of these trials.

## Exclusion under load

At `e87d2d9` a model that had written none of the code repeated the history check and added exclusion
under write load, with a relay and a member killed twice, in six trials. The remaining members held all
16,362 acknowledged entries within 11.3 s of the last restart. The excluded member listed none of the
9,781 messages written by nodes that knew of the exclusion, and 862 of the 1,835 written by nodes that
did not know yet, which is the documented condition.

## Review of the changes since 0.1.0

A model that had written none of the code read the product diff from `4d5fa1b` to `6f3490e` and ran the
checks on new seeds. At `6f3490e`, 16 history runs and 3,000 simulation seeds passed.
At three earlier commits, 47 history runs passed (3,427 faults, 153,663 acknowledged entries, slowest delivery
30.7 s) and two did not finish; see below. 9,000 simulation seeds passed, 1,000 of them with overflow checks.
Every fuzz target ran for 100 s without a failure. The power-loss check was not repeated.

| Defect | Found by | Outcome |
|---|---|---|
| P1: a relay acknowledged a write that SQLite had rolled back when a later call of the same step hit a full disk. The storer's commit consumed the failure. | Reading | Fixed; `a_relay_does_not_acknowledge_a_write_that_a_full_disk_rolled_back`. The simulation does not run the tokio driver, and the history checker fills no disk. |
| A relay's storer could review imported changes with application state from a rolled-back call | Reading | Fixed by the same condition; no test of its own |
| In a restarted group, revoking the lost device voided an invitation that the keyring had missed | Reading | Fixed; `unused_restarted_group_keeps_a_member_that_the_keyring_missed` |
| The `link_frame` fuzz target rejected its own seed since wire version 2 | `scripts/fuzz` | Fixed |
| A revoked device can fill its user's quota: a store that held the revocation accepted 2 MB and 32 further logs | Reading, then a throwaway test | Documented. Refusing them would need all peers to leave those heads out of their fingerprints. |

Reading and the history checker both missed the two handshake races that `4bac6d6` fixes.

The first runs of seeds 7104 and 7107 ended within 4 s of each other because a node process was gone, with no
panic, log message or kernel message, on a machine at a load above 100. A failed signal or request hid the exit status,
which the checker now reports first. The cause is unknown. It did not recur, also not with those two seeds.

## Review of concurrent joins and the relay refill

A model that had written none of the code read the product diff from `6f3490e` to `9a8cf7c`. It found six defects
in delivery (P4) and none in P1 to P3. Each has a test that failed before its fix. The same model wrote the fixes.
All times in the tables are simulated.

| Defect | Before the fix | Fix |
|---|---|---|
| Recent topics had strict priority for pull permits, and a device decides which of its topics count as recent | With one stalled device, another uploaded 4 of 300 users in 60 s | 32 permits are reserved for backlog |
| Sessions took equal turns, so the permits accumulated at the slowest | With ten stalled devices, 131 of 300 | The session with the fewest permits goes next |
| A pull kept its permit while it waited for another session's lock | With 20 stalled followers of the same users, and both fixes above, 121 of 300 | It releases the permit |
| Retries of joiners that never finish stayed ahead of later arrivals | Behind ten stalled joiners, no copy in 300 s; 11.5 s at `6f3490e` | The position expires after 10 s: 31.5 s |
| Joiners that report arbitrary digests counted as complete sources | Behind ten of them, no copy in 300 s; 1 s at `6f3490e` | The second retry requires the reference digest: 11 s |
| A joiner that lost a source to another in the same plan set no timer | Not served after the 5 s timeout | It sets the timer |

Seconds for one device to upload 300 users to an empty relay, by the number of devices that advertise and never send a batch:

| The stalled devices advertise | Version | 1 | 5 | 10 | 20 | 30 | 40 | 64 | 100 |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| 400 other users each | Permits disabled | 2 | 2 | 2 | 2 | 2 | 2 | 2 | 2 |
| | `9a8cf7c` | 16 | 72 | >114 | >114 | >114 | >114 | >114 | >114 |
| | `2b6a4bd` | 5 | 9 | 15 | 22 | 32 | 62 | >114 | >114 |
| The same users | Permits disabled | 10 | 11 | 11 | 11 | 11 | 11 | 11 | 11 |
| | `9a8cf7c` | 16 | 30 | 48 | 83 | >114 | >114 | >114 | >114 |
| | The first two fixes | 10 | 37 | 49 | 77 | 104 | >114 | >114 | >114 |
| | `2b6a4bd` | 10 | 16 | 18 | 19 | 19 | 19 | 41 | >114 |

At `2b6a4bd`, more stalled devices than reserved permits still exceeded 60 s. Since then a pull counts against its session's
turn until it ends, also after its permit has expired. Behind 200 stalled devices, the users uploaded in 60 s rose from 9 to all 300, and
behind 100 that advertise the same users from 26 to 300. A peer that ends each pull just before the timeout evades this rule
and keeps an equal share, which the docs state.

An extended response cannot outlive an exclusion, because the key's circuits close before the next transmission.
`a_joiner_that_is_excluded_during_its_first_copy_gets_no_later_entry` checks this, and fails if they stay open.
By reading only: an extension uses the circuit's own subscription and ends once nothing has changed since its last plan;
permits expire; and waiting advertisements count against a link's topic and memory limits.

The history checker and the simulation found none of the six. At `9a8cf7c`, 16 history runs (1,185 faults, 51,595 acknowledged
entries, slowest delivery 30.8 s) and 5,000 simulation seeds passed. So did as many before the last fix (slowest delivery 31.8 s).
At `2b6a4bd`, history seeds 8501 to 8512 (861 faults, 63 restores, 39,012 acknowledged entries, slowest of 113 deliveries 28.5 s),
upgrade seeds 8601 to 8604 (305 faults, 22 restores, 13,066 entries, slowest of 41 deliveries 29.6 s) and 5,000 simulation seeds
from 8500000 (45,873 faults, 359,604 entries, slowest convergence 27 s) passed.
The latest runs are [below](#latest-runs).

## Second review of those fixes

Another model read the diff from `9a8cf7c` to `6ad6993`. It found nothing against P1 to P3, and three ways in which many stalling peers
delay others. Times are simulated, with one member as the source.

| Finding | Before | Outcome |
|---|---|---|
| Ten stalled joiners starve a user's second device | 324 s | 32 s at `44297e2`. Behind 30, a joiner still takes 88 s. |
| 10 or 20 stalled joiners starve a member that is behind | 100 s, over 600 s | Open; stated in the docs |
| 400 stalled devices delay an upload of 300 users to an empty relay | 69 s | Open; stated in the docs |

Two changes left the second case above 60 s and were dropped: ordering a stalled joiner's retries after other repairs, and limiting its
use of a source that itself awaits a repair. By reading, a failed repair also counts against its source, which then takes no part in
merges, and is never idle for long enough to be a target. A fix needs the forwarder to tell which end of a circuit stalled.

Release 0.1.0 passed 240 power losses on 20 machines (257,849 acknowledged entries, slowest delivery 13.7 s). The check was repeated at
`6ad6993`, because commits now use `fdatasync`.

At `6ad6993`, 16 history runs (1,163 faults, 53,815 acknowledged entries, slowest delivery 31.6 s) and 3,000 simulation seeds passed.
At `44297e2`, `valley-rejoin-1k` with seed 2 had a p99 of 98.6 s and joins of 5.2 s and 9.6 s.

## Membership and device changes racing the faults

A model that wrote none of the product's changes since `aebb704` derived the checks from the promises, not from the code.
All runs were on a shared 32-core virtual machine at load averages of 50 to 160.

| Promise | Checked by |
|---|---|
| P1: nothing acknowledged or shown is lost; `stored_elsewhere` is true | Both. Neither checks that the mark covers attachments. |
| A removal withdraws nothing, and all members show what a remaining one had accepted | Both |
| No removed user or device returns; no device is revoked unless it was named | Both |
| P2: no gap, no merged branch, forks flagged | Both; budgets and pushed runs only in the simulation |
| A chat has one causal order, whatever the clocks say | Both |
| P3: outsiders get nothing; a mirror reads no text, file or name; a removed party gets nothing more | History checker, scenarios; the simulation on what nodes show |
| P4: 60 s on any path, also beside peers that stall, crawl or flood | Both; those peers only in the simulation |

Two deliberate failures show that the checks can fail. Without the comparison of the previous hash in `attach_run`, 19 of
500 seeds and `run_that_continues_another_branch.ron` fail: a step now offers a run without comparing hashes, and each
entry must follow the one that its author had written. Release `aebb704` fails the history checker with a withdrawn entry.
Before the new router, 19 of 40 seeds with a crowd of faulty peers failed, some of them through an error of the model; with it,
none of 24 did.

### History checker

| Build | Seeds | Faults | Acknowledged entries | Result |
|---|---|--:|--:|---|
| Shortly before `510f886` | 11, wrong clocks | | | A paged list omitted 14 stored posts. They were dated a day ahead, and were sorted again behind the cursor once the clock was right. |
| `510f886` | 13, 14 | 167 | 11,807 | No violation; slowest delivery 9.3 s |
| `44b1c03` | 21, 22; 24 with wrong clocks | 277 | 20,317 | No violation; slowest delivery 11.6 s |
| `ed984d9` | 31, 32 | 187 | 13,924 | No violation; slowest delivery 6.5 s |
| `44b1c03` | 23, wrong clocks | | | No violation up to the fork check, which could not run because the node noticed the rollback |

One further run ended when a relay got SIGHUP. The checker had been started in the background by a shell that then exited,
and the kernel sends that signal to an orphaned process group with a stopped member. This may also explain the two
exits above. `setsid` avoids it.

### Simulation

At `44b1c03`, 30 of the seeds 0 to 1,999 failed. The others had 19,123 faults, 3,180 removals and 327,900 entries.

| Check | Failed | Minimized cases |
|---|--:|---|
| Secrecy | 2 | 1906: a user revokes a device and then joins a group by code. The revoked device joins with the same code and reads new messages. Fixed: a join now copies the user's revocations; `join_after_a_revocation.ron`. |
| Delivery | 11 | 68: after a budget is raised, a post behind a forwarder does not arrive in 60 s. 439: a recovered device behind phones does not get its user's posts. Also a leaver's message that went to a member who had left too. |
| A read failed | 5 | On a full disk, a read that follows a failed commit returns `disk_full`. |
| Roster | 4 | |
| Removal | 3 | 1809: a newly linked device shows a message that an excluded member wrote after the exclusion. |
| Stored elsewhere | 3 | In an earlier sweep, a restored device got its own message back from a relay's memory and marked it as stored. |
| Withdrawal | 1 | 1326: with a budget on the mirror, a deletion makes a member stop showing the next message. |
| Devices | 1 | |

At `ed984d9`, seeds 135 and 168 of the first 200 failed. The cases without a description were not examined, and some may be errors of the model. The model accepts two behaviours that the
promises do not: a node hides older entries until a gap left by a peer's eviction is filled, and a relay that the
device's user did not add is no path for it. With relays that dial devices, 127 of 600 seeds failed at `686f0bf`.

Five of those seeds were examined later.

| Seed | Cause | Outcome |
|---|---|---|
| 1799, Secrecy | A member stopped using an epoch only for revoked devices whose logs it held in the group. A new device has the keys earlier. | Fixed: every device with a known certificate counts; `revocation_of_a_device_without_known_logs.ron` |
| 1809, Removal | Model error: a new device may accept a message before it learns of its author's exclusion, as a wiped one may. | Model corrected; `new_device_meets_an_excluded_member.ron` |
| 507, Removal | Model error: a node that showed a void departure counted as a holder of an exclusion of the same user. | Model corrected; `void_departure_before_an_exclusion.ron` |
| 271, Roster; 442, Removal | In 271, millions of claim signals circulate among the phones at control priority and delay other frames by up to 30 s. 442 has similar delays. | Each change of parent in the LAN tree repeated `Held` for every claim. It now goes once to each parent, and 442 passes (`claim_signals_while_a_lan_tree_changes.ron`). 271 then failed on delivery. |

Those delays also keep routes to a vanished root in circulation. Remembering feasibility distances for 120 s instead of 8 s
ended that in both seeds, but 271 failed with it too, so it was dropped. Without it, 499 of the seeds 0 to 499 pass.

## Exemptions

By `f8e484f` the checks had gained exemptions that let failing runs pass. A model that wrote neither those nor the
product changes that they excused compared each with the words of the promises. Before logs became prefixes again, the restored
rule of sequence 1 alone failed 28 of 100 seeds.

### Removed or narrowed

| Exemption | Now |
|---|---|
| A log could be shown from any sequence, in both checkers | It starts at its first entry. The simulation records each entry's predecessor when it is written. |
| `withdrawal` trusted the product's `first_sequence` | Removed |
| A budget excused the loss of group messages, and counted as a lost disk | It excuses only another user's posts on that node, while it applies. |
| One liar turned `stored-elsewhere` off for all nodes; a node that had once misbehaved was exempt for good | Only entries that were unconfirmed while an end of one of their author's links misbehaved |
| A mark was checked only when it appeared | It must also be true of the settled network. |
| A new device or any lost disk let every member show what an excluded user wrote afterwards | A node that knew of the exclusion may show it only if such a device did show it. A mirror does not count. |
| A rollback excused all entries of its user, flagged or not | Only that device's entries since the backup, on a node that flags a fork. Every subscriber must flag it. |
| A deletion by a device that forked or was removed could apply on some nodes only | Nodes must agree; on a late deletion of a post, after its user has reviewed it. |
| Any earlier departure excused withdrawals for good | Only while the node is no member, or if its user was invited again |
| Only a leaver's own messages had to survive | All that it showed, by authors who stayed or likewise left |
| Rosters were not compared if every member had once lost data | Removed |
| A lost removal excused any roster of its target | Only a device in the state `excluded` |
| History checker: the marks of removed nodes, and all posts of the lost device | Marks are compared with every node's disk. A post that the revoking device shows must spread. |
| History checker: a node "without links" could fail over to a sibling relay and refill before it was listed | It starts without peers. This also ended the runs in which a rollback caused no fork, 4 of 6 with a ring of relays. |

### Kept

| Exemption | Reason |
|---|---|
| Members may differ on a message that a revoked device of its author deleted, while that user is removed | Only the user may restore or erase it, and a removed party may never get the deletion ([late-deletions.md](late-deletions.md)). |
| A neighbour that alters, drops or repeats messages can cause a false mark | "Any peer may lie", and P1 starts "after any other peer has stored it". Circuits are sealed, so other nodes cannot. |
| A mark or a handover whose copy was on a wiped or restored disk | P1 covers a "crash or restart", not the loss of every disk that held the entry. |
| The marks of a former member are not rechecked | P3: "A removed party gets nothing more", so it cannot learn of a later loss. |
| A late post is shown on some nodes only, until its user keeps it | P1 forbids withdrawing it, and the revocation is its user's request not to show more. |
| A device that accepted an exclusion which every member then lost may stay `excluded` if its author is no member any more | It is no subscriber, so P4 does not apply, and it cannot tell any other member from a stale one. |
| A primary that is restored from a backup may fork the root | It did sign two chains. P2 requires the flag, which is checked. |
| A revocation by a primary that its target had already replaced, and racing roster changes | No promise names the winner. Agreement is still required of the other devices. |
| A roster does not show which of two equal additions or departures a node holds | A limit of observation: only the change's author then counts as its holder. Exclusions are read from the store. |
| A mirror that deleted a group and returns after a new addition, or after a void removal or addition, is checked like a new one | It [keeps only its own admission](../docs/protocol/mirrors.md#deleted-groups). If the roster that it joins lacks an exclusion that it once knew, P3 does not hold. |
| Nothing is required of a revoked or impaired node, or of one whose link a restore or a rival primary voided | P4 binds peers that share a connected path and subscribe. Safety checks still cover all but impaired nodes. |
| A device repeats its user's follows after it lost its disk | The only copy may be lost; P4 concerns the logs that a node subscribes to. |
| A recovered or restored primary may repeat a revocation with lower cut-offs | The posts between them are late, not lost. That user then keeps all late posts, and every subscriber must show them. |
| A device that is restored to before its recovery completed overrules its revocations, once another node holds its new delegation | The backup holds the phrase. |
| A message is not void if a mirror that was added before the exclusion, and had yet to join, committed it before it learned of the exclusion and before an informed member showed it | That mirror can join through the excluded member. |
| One live device repeats the follows that only revoked devices, or those with a doubtful link, have made | Such a device passes none on. |
| After a void departure, a user may return to the roster of a node that stores no exclusion and no valid departure of it | That node has heard of no removal that is in force. |
| A node lists a retired device as live again once it lists every primary that retired it as revoked, although another primary has revoked that device (seed 31000143) | Those retirements are [void](../docs/protocol/devices.md#recovery), and the node has not received the revocation. It makes the same change in a run without that revocation. It must still list the device as revoked at the end. |
| A clock that leads by at most 10 minutes misorders posts for that long | Order is none of the four promises. The check waits out the lead. |

One exemption does not follow from the promises: the simulated devices add every relay that they have a link to. P4 says "any path",
and a relay that the user did not add carries no public logs. That was [fixed later](bugs/posts_do_not_cross_unadded_relay.md).

### What the stricter checks found

| Script | Fault |
|---|---|
| `eviction_of_a_forked_author` | An eviction kept the keys of deleted branch rows, so a refill wrote into other logs. |
| `budget_raised_behind_another_relay` | A relay never refetched an evicted author from another relay. |
| `deletion_on_a_branch` | A deletion on a branch applied only where it preceded the fork's proof. |
| `revocation_repeated_by_a_later_primary` | The repetition dropped the first revocation's cut-offs. |
| `witness_after_a_restore` | One witness per removal was too few for a restored member. Two are allowed; a second restore in the same race would still split the members. |
| `last_member_leaves_after_an_exclusion`, `handover_precedes_its_departure` | False `stored_elsewhere` |
| `exclusion_by_a_demoted_admin` | The excluded member refused the notice for ever. |
| `delta_ends_after_its_acknowledgement` | A forwarder never compared two digests, so an entry was never delivered. |
| `restored_port_becomes_the_head` | The same after the head had moved without an update |
| `long_transfer_over_a_slow_link` | A repair opened a further circuit every 4 s, so a transfer of 12 s took over 60 s. |
| `clock_jump_on_a_full_disk` | A list failed. |
| `clock_ahead_and_then_behind` | Posts stayed in the future. |

The first fix of `delta_ends_after_its_acknowledgement` asked for another evaluation at the same instant. About 10,000 seeds ended
with it, but the `router` fuzz target found messages after which the evaluations never did. In 10 minutes for each of the
23 targets, fuzzing found only that and a host name with a leading dot, whose printed form parsed as another host.

### Deliberate defects again

Each cell counts failures other than the one delivery failure that most of these runs shared. The history checker ran once, with
`--seed 2 --rounds 1 --round-duration-s 10`.

| Defect | Of 300 seeds | History checker |
|---|--:|---|
| `attach_run` does not compare the previous hash | 6 | Missed |
| Lists always include excerpts | 40 | Missed |
| A conflicting run counts as a duplicate | 38 | Caught |
| A fork's proof is not passed on | 1 | Missed |
| `stored_elsewhere` is always true | 300 | Caught |
| Receipts are never reset | 2 | Missed |
| A leaver purges without a handover | 7 | Caught |
| A removal withdraws late messages | 17 | Missed |
| A member shows every late message that it stores | 0 | Missed |

The last defect needs a void message in a member's store. Only a handover brings one there, to a member that has the exclusion but lacks an
earlier message, a window of about 1 s. `handover_ends_with_a_void_message.ron` meets it and fails with the defect.

### Repairs behind stalling members

`simulate --faults crowd --seed 130 --count 300`. The last two rows ran only the first 130 seeds, of which 20 were slow or failed before.

| Change | 30 s or more, or failed | Failed |
|---|--:|--:|
| None | 41 | 2 |
| Rounds last 16, 8 and then 4 s, and the wait for a delta is halved; neither under congestion (kept) | 22 | 1 |
| That, and a new repair resumes at the last one's round | 22 | 1 |
| Only the shorter rounds | 9 of 130 | 1 |
| Only: try first the partners that have supplied the most bytes | 11 of 130 | 1 |

The last gained nothing on top of the shorter rounds. Those repeat a long transfer sooner, so they apply only to channels with
more than 8 ports. Most remaining failures draw a `max_round_circuits` far below the number of stalling members.

## Independent check of release 0.3.0

A model that wrote none of the release ran these on a shared 32-core virtual machine, at load averages of 14 to 72.

At `b27a389`, 75 black-box scripts and 9 simulation scripts for earlier faults passed. So did eight history runs there and at `34b39ad`
(559 faults, 41,435 acknowledged entries, slowest delivery 22.8 s), one with wrong clocks and one that upgraded from release 0.2.0.
Every fault below was in something that those checks omit.

| The checks omitted | Added | Result |
|---|---|---|
| Ciphertext that reaches a node after its removal under load. Only what it showed was checked. | A search of its links and files | None found in five runs |
| Attachments, deletions, mirror changes and rejoining under faults | 12 processes with kills, pauses and cuts; seven of 15 seeds restored relays, or devices too | Members always agreed, and the 11 seeds without restored devices lost nothing. Two seeds lost files of restored devices, and did not mark them `stored_elsewhere`. |
| Members that are seldom online together, and leave one by one | 7 processes; the last member must end with every photo | 5 of 24 seeds lost photos; after the fix, none of 84 |
| Steps with several inputs. The simulated network ran one step per segment. | An input delay of 5 or 20 ms in half of the seeds | It reproduces the lost photos. 600 seeds at 20 ms and 300 mixed ones passed. |
| Whether `stored_elsewhere` covers attachments | Directed sequences | Three false marks, below |

| Fault | Cause | Fix |
|---|---|---|
| A leaver or a removed mirror deleted the only copy of a photo | The receiver skipped the files of entries that it did not show, and a new log is shown only at the end of its step | The roster decides. A key that arrives after a skipped file also repeats the handover; no test covers that. |
| A restored relay never got public files again | Its confirmations named only its key, which survives a restore | A store id in the relay info |
| A file on a revoked device stayed confirmed, so nobody else was asked | A device's confirmation names no device | A revocation discards them all |
| A relay's block left the author's posts confirmed | The refusal was announced only at the next offer | It is announced at once |

Pausing the simulated receiver did not reproduce the first fault, because the segments still arrived in separate steps.
Confirming all files again after every start of a relay would also cover a rollback that the relay cannot detect. It was not built,
because it costs a round trip per file just when all devices reconnect. That case, an unfollow by the only holder, and a restored
phone that kept another user's file still leave a false mark.

Twelve data directories of release 0.2.0, with two mirrors, linked and revoked devices, 21 attachments and an undelivered departure,
listed the same entries after the upgrade, as did two backups; a bundle was imported. Four responses differed: `mirror_state` is `pending`
until the first audit, notifications have another order, and a group that the user left has one event fewer and may wait for `delivery`.

## Readmitted users and groups without a steady member

| Gap | Check | What it found |
|---|---|---|
| A user that was invited again had no secrecy or removal check | The model records admissions. An exclusion that ends every invited admission is checked like a first one. | Nothing, after the fix of [lifting_readmits_excluded_user](bugs/lifting_readmits_excluded_user.md) |
| A group without a steady member had no roster or delivery check | Any member is the reference. | In `mirror_gets_a_deleted_group_again`, a restored leaver never repeated a departure that the members had lost. In `removed_mirror_copied_a_revocation_of_its_remover`, a successor replaced a convincing notice by its own, which the mirror could not verify. |

The exemption for a device whose exclusion every member lost is gone. So is the one for a joining device in a group whose members were all excluded at some time, which hid [recovered_admin_never_joins](bugs/recovered_admin_never_joins.md).

## Retirement and late data

Up to 0.4.0 neither checker retired a device, although retirement had four open bugs. Independent random steps seldom link, retire, recover and revoke in that order,
so one device change in twelve on a primary now draws the whole sequence, with the linked device cut off and writing.

With the rules of 0.4.0, 29 of the seeds 0 to 499 failed the new checks: 16 `review`, 12 `devices` and 1 `roster`. At least one was a defect of the model, the first below.
Each known bug was also written as a script:

| Bug | Script | With the rules of 0.4.0 |
|---|---|---|
| `revocation_discards_messages_of_earlier_retired_device` | `retired_device_holds_a_message_when_its_retirer_is_revoked` | `devices`; without that check, `review` |
| `restart_refuses_history_of_retired_device` | `retired_device_holds_the_history_of_a_restarted_group` | The same |
| `unrelated_revocation_drops_invitee_of_retired_device` | `retired_device_invites_before_an_unrelated_revocation` | `roster` |
| `device_retired_by_thief_suspends_member` | `device_retired_by_a_thief_excludes_a_member` | `devices` only; the suspension itself did not occur |

The history checker passed its one run with those rules. It has no second primary for the retired device's user, which all four bugs need, and its removed nodes were online and so had
nothing unsent. About half of them are now offline during their removal. If the admin then keeps nothing, four of five runs fail.

"No effect without a decision" cannot hold for a message that some member accepted first, because P1 forbids withdrawing it. The check therefore records, for each node, whether the
revocation was in its store before the message. It objects only if that holds for every node that ever stored the message. For operations it requires that every member knew before the call.

With [device trust](device-trust.md) in place, the new checks found these:

| Script | Cause | Fix |
|---|---|---|
| `exclusion_voids_a_lifting_that_only_its_target_holds`, an old script | Batches from a non-member are kept if they remove a member. A revoked device got that far with its earlier certificate. | Not from a revoked or suspended device |
| `revoked_device_excludes_its_neighbour` | The target believed the revoked device's own notice, recorded it, and was then suspended everywhere. | The sender must be on the roster, or prove a later key. Ignoring all such notices would leave a member that is really suspended waiting for a senior admin. |
| `retirement_on_a_losing_branch` | `SettleFork` made the present primary the linker of a device that a thief had linked and retired. | It is adopted with its linker. |
| `handover_precedes_the_cut_offs` | Two receivers without cut-offs declined the messages, which completed the handover. The next removal check met only an unknown mirror. | No receipt until the cut-offs arrive |
| `retired_device_is_revoked_during_its_handover` | A session kept the trust that it had derived from the hello. | It ends. |
| `sole_member_revokes_before_its_first_sync`, `revoked_primary_links_a_device_that_writes`, `revoked_device_creates_a_group` | Cut-offs waited for a first sync that only the revoked device could give. | A sole member names them when that device hands over. Letting the simulated user write first was tried, and helped only in a restarted group. |

The last fix has a cost: a member whom the revoked device had added unseen is `unconfirmed` if that device hands over first.

| Wrong assumption of the model | Correction |
|---|---|
| An operation is void if every other member knew of the revocation. | Also true of a group without other members, long before any revocation. Somebody must have known. |
| A message has arrived when it is committed. | An excerpt arrives earlier. |

Later changes to the checks:

| Check | Now | Reason |
|---|---|---|
| A late deletion by a user who is no member | Each member shows the message or stores it erased | Before, nothing was checked. Agreement would need a thief's deletion to apply, or an erased text to return. |
| A retired device is live again | Only on a node that lists every retirer as revoked and has no revocation of it. Each list must show a revocation after healing. | That node holds no valid removal, so no rule could keep the device removed. |
| The user enters the phrase again | Only on request, on a restarted device that is the group's only member device | The check without it required a stored key, with which a revoked copy reads later secrets. |
| A message written after an exclusion | Also checked if the user is invited again, or a mirror had yet to join | The product no longer gives it effect there. |
| That author's own devices show it | Allowed only while it is dismissed or every admin lists it | An author keeps showing what it wrote. |
| A retired device is revoked | Also with any revoked device, if its linker is unknown after two recoveries | The model lacked this [rule](bugs/concurrent_recoveries_change_a_linker.md); seed 52001148. It first read the product's list of such devices, and now derives them from the root's entries. |

Not covered: merged direct conversations, late messages of a user who both left and was excluded, and a revoked device that lies about its state instead of lacking the news.

## Changed checks of release 0.5.0

A model that wrote none of these changes compared each with the check that it replaced, by reading unless a row has a measurement.

| Change | Verdict |
|---|---|
| The simulation decides on a community's late entries (`e9ff8e8c`) | Stricter. Each warning that was required still is, and so is each kept one. |
| A disputed primary keeps late deletions (`923a2adf`) | As strict. It adds a documented decision through the API and exempts no entry. Agreement before that decision is not promised. |
| A failover's hold may last 12 s instead of 10 s (`e941c18f`) | Weaker, and the bound of 10 s cannot be restored: all three phones, not only the child, fetch between 10 and 12 s. The test is new in this release. The specification said 8 s, and now has this case. |
| `a_packed_batch_has_one_seal` expects 16 bytes per entry instead of 18 | As strict. The unpacked batch no longer repeats the 2-byte epoch prefix, and the limit is still 19 tags. |
| Two picture tests have a relay (`69025c78`) | As strict. The byte limit is the same, and now covers all peers and the time until the file is stored elsewhere. |
| The scanner resamples each attempt (`3e2f48bf`) | A change of the product. The pairing test keeps its picture and its timeout. |
| A cached response is expected only some time after an offline write (`3cf73b0c`) | Narrower. A write just before the handshake now costs the mirror one encoding. The assertions on delivery and deletion are unchanged. |
| The compression ratio moved to the simulated network (`3e04dfa6`) | The same limit, with and without a mirror, but for one text and received bytes. The lab still bounds the corpus's entry bytes. |
| The lab's file test bounds copies per device (`6fb2f779`) | Weaker. The simulated test that it names covers only opened files. `phones_on_a_lan_prefetch_each_voice_note_once` restores the limit of 1.3 copies per LAN for prefetching, and measures 1.00. |
| Memory caps set `MIMALLOC_ARENA_EAGER_COMMIT=0` (`af8fdd8c`) | As strict. Without it the cap would miss the first GiB, and a new assertion checks that it applies. |
| A stranger's invitation raises no alert (`209bf6f7`) | Stricter. The test keeps its assertions, after a follow, and adds the silence before it. |
| The simulated network commits before a call on a limited store (`1c08c6b1`) | Narrower. It takes every size limit for a nearly full disk, so a read that shares a failing commit under a quota is not simulated. |
| The other edits of tests from `99555d2f` to `2f4ed7fb` | They move tests, add cases, or turn an expected failure into a passing test. |

## Open failures

No sweep of 20,000 fresh seeds has passed yet. These are all that followed the 23 failures among the seeds 1100000 to 1119999 at `f61ea3e`, from seed 3000000 on.
[membership-races.md](membership-races.md) and [delivery-failures.md](delivery-failures.md) have the causes that were fixed.

| Code | First seed | Seeds | Failed |
|---|--:|--:|---|
| `f921553` | 3000000 | 20,250 | 3003239, 3004366, 3005711, 3006631, 3007106, 3018802 |
| `8a3fbe8` without the router's changes from `0b40f18` to `f904dae` | 3020250 | 19,500 | 3020595, 3024887, 3025471, 3028213, 3029788, 3031330, 3033569, 3035095, 3035948 |
| `927008b` with an ineffective draft of `6ac1071` | 3039750 | 1,000 | None |
| `927008b` | 3040750 | 14,250 | 3047199, 3052418, 3054109, 3054268 |
| `393cbe7` | 3055000 | 2,000 | None |
| `7366e4f` | 3057250 | 1,500 | None |
| `ee1ac9e` without `fdabee0` | 3058750 | 1,500 | None |
| `6a649cf` | 3060250 | 5,750 | None |
| `078af70` with the fixes for [key changes](delivery-failures.md#key-changes-during-a-transfer) and deltas in transit | 3066000 | 2,800 | 3067719 |
| `0df7689` | 3080000 | 1,500 | None |
| The same, with more roster changes | 3082000 | 2,500 | 3083057 |
| `70c6968` with the changes from `2f118ef` to `fbb1203` | 3090000 | 2,000 | 3090512, 3090595, 3091800; all fixed |
| `fbb1203` | 3100000 | 8,000 | None |
| `4d73fea` | 3200000 | 20,000 | 3206311, 3213352, 3217248 |
| `27d2897` | 3220000 | 1,500 | 3220280 |
| `9f83b5f` | 7100000 | 13,000 | 7101997, 7103689, 7103998, 7104672, 7105989, 7107666, 7110747, 7111817, 7111881, 7112348, 7112686 |
| `592f0b0` | 7113000 | 7,000 | 7115753, in which a device stays `joining`; not reduced |
| `592f0b0` | 8000000 | 5,500 | 8001788, 8002615 and 8003856, [recovered admins](bugs/recovered_admin_never_joins.md); 8002552, a [defect of the simulation](bugs/simulated_user_skips_late_deletion.md) |
| `5a5bebb`, with a rule for recovered admins that was then undone | 8100000 | 11,500 | 8104197, fixed; 8107272, [fixed later](bugs/restored_revoker_omits_mirror.md) |
| `c5d5635` | 8300000 | 4,500 | 8303384, in which a device stays `joining`, and 8303658, in which a node misses a public entry; both [fixed](bugs/recovered_admin_never_joins.md) [later](bugs/both_ends_wait_after_a_refusal.md) |
| `0331c2a`, with retirement and the `review` check | 23000000 | 2,000 | None; one took 59.2 s |
| `c2e8450` | 23002000 | 1,750 | None |

Of the row of `9f83b5f`, 7103689, 7104672 and 7111881 pass at `592f0b0`, which [fixed](bugs/simulated_relay_misses_public_entry.md) the reduced scripts of the first two. 7112348 is
[fixed](bugs/simulated_device_misses_group_message.md). The other seven reduce to [an admin that excludes the only other member and loses its disk](bugs/recovered_admin_never_joins.md).
The reduced scripts of 3213352, 3217248 and 3220280 fail with 60, 16 and 22 of 60 values of `seed` at `4d73fea`, and with none at `592f0b0`. They and that of 3083057 run with the tests.

3206311 came with the mirrors' tombstones. A mirror confirmed a member's messages, deleted the group, and refused that member's first audit, which cleared
no receipt. Its script failed with 34 of 40 values of `seed`, and with none after `27d2897`.

At `6a649cf`, every earlier failed seed passed except 3052418. With the last row's code, that one takes 37 s. The margin is small on slow links:
3028213 takes 47 s, and 2 of 48 runs of its script with other values of `seed` failed before the fix for deltas in transit. The slowest of the 2,800 seeds took 42 s.
`shardfeed-lab simulate --seed N --minimize DIR` writes a short script.

| Seed | Check | What was known before its fix |
|---|---|---|
| Variants of 3052418 | Delivery | `large_write_during_concurrent_removals.ron` fails with 15 of the 100 values of `seed` from 3052418 on. In three failures of a similar build, the last key arrived over 20 s after healing, behind the author's upload. [What was tried](delivery-failures.md#key-changes-during-a-transfer). |
| 3083057 | Roster | A restore loses an exclusion. The excluded device asks again only at doubling intervals, so it returns after more than 60 s. |
| 3213352 | Roster | A device is linked while its primary is forked, and is then forked too. The primary never learns of its group. The script also fails at `70c6968`. Not traced. |
| 3217248 | Devices | A device is linked just before its primary is restored, and stays unlinked. The script also fails at `70c6968`. Not traced. |
| 3220280 | Roster | A device stays excluded although another member lists its user. The short script has no disk fault, and the seed also fails at `4d73fea`. Not traced. |

## Power losses with files

Question: does a power loss keep every confirmed write and file in store 5? SIGKILL keeps the page cache, so one machine cannot tell, and the last
such run predates four store formats and had no files. Three machines of two cores run the check. A fourth ignores every fsync of a file under `blobs/`, and must fail.

| At `2cd83d44`, in the test profile | Power losses | Of those, after new writes | Acknowledged entries | Files | Result |
|---|--:|--:|--:|--:|---|
| Three machines | 33 | 26 | 35,439 | 916 | No violation; slowest delivery 14.9 s |
| Without fsync of files | 11 | 1 | | | The first node that was asked served none of its files, of which it had uploaded 18 |

The other power losses hit a verification. The fourth machine never printed its verdict, because each missing file costs a search of 7 s, so the result is from its history file.
The checker now stops at the first missing file.

## Two tests that depended on timing

Each failed once in three full runs.

| Test | Cause | Change |
|---|---|---|
| `competing_rejoins_load_without_a_warning_and_report_each_uplink` | It required `copy_count` of at least 1, and got 0.98. That count omits pushes, which were 71 kB in that run. | The bytes with pushes must reach the bound, and `copy_count` must equal its definition. |
| The Kotlin test | It timed out after 120 s while it used the processor. Probably no read of a chunk ended within its 2 ms; one starved core did not reproduce that. | The timeout of a repeated call doubles. The first attempt still has 2 ms. |

## Latest runs

| Command | Extent | Result |
|---|---|---|
| `check-history --seed N`, for 27001 and 27002 at `592f0b0` | 162 faults; 12,230 acknowledged entries | No violation; slowest delivery 13.1 s |
| An independent model's own recorder and checker, at `c5d5635` | 24 runs with 933 faults; 17,847 acknowledged writes | No violation |
| `simulate --seed 23000000`: 2,000 seeds at `0331c2a`, and the next 1,750 at `c2e8450` | Every kind of fault | No violation; slowest agreement 59.2 s |
| `simulate --seed 11000000 --count 2000` at `fdb1ae72` | Every kind of fault | Two runs fail; both pass since `9c6da68f` |
| `simulate --seed 41000000 --count 10000` at `cd641b12` | Every kind of fault; 1,700,114 entries, 99,604 faults | **Four runs fail:** [41001322](bugs/departed_member_ends_removal_check.md), [41002373](bugs/restored_mirror_witnesses_excluded_message.md), [41003099](bugs/deletion_reaches_recovered_device_late.md) and [41009788](bugs/recovered_device_misses_group_of_retired_device.md) |
| `simulate --seed 93000000` at `39083ca9` | 10,000 seeds with every kind of fault | Two fail, 93003589 and 93005267, from [one bug](bugs/alert_outlives_a_deleted_chat.md). Both pass with its fix. |
| `check-history --seed 94003` and `tests/history/check_features.py --seed 94001` at `af250b90` | One run each | No violation |
| `check-history write`, `verify` at `6ad6993` | 60 power losses on 10 machines; 65,067 acknowledged entries | No violation; slowest delivery after a restart 12.8 s |

All but the last ran on one virtual machine with 32 cores, beside other tests. The power losses used virtual machines
with one core and ext4, which drop unsynced writes but never tear a 4 KiB block, and predate store format 2. Physical disks were not tested.
