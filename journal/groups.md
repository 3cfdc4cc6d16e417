# Group membership and keys

## Problem

Members change a roster on both sides of a partition, with no clock and no server. All must reach one roster and a key that no removed party
holds. Scuttlebutt's exclusion specification sends each new key to every remaining member through the log and opens a new feed per member and epoch,
so one exclusion in a group of 500 costs every phone about 500 wrapped keys and 500 announcements.

Except where a commit or a figure is named, the options below were rejected by argument and never built.

## Which operations count

| Option | Outcome |
|---|---|
| Replay in one total order; a removed author loses authority from that position | An excluded admin names old predecessors and sorts before its own exclusion. |
| Apply removals by seniority and reject any that voids an accepted one | A senior admin escapes exclusion by concurrently removing any third member. |
| Accept unopposed removals first; use seniority only inside a cycle | Chosen. It costs one replay per removal that cuts a held operation, and most cut none. |

Property tests found two errors in the chosen design.

- A user with two live admissions got the role of the later one, which could leave a group with no visible admin. The stronger one now applies.
- Commit `3019e07` dropped a removal from consideration if it was invalid in the first replay. Succession can make its author an admin in a later
  round, and the removal then counted without its cut-offs, so the removed member could start a safe epoch. It took 5,614 cases to appear, far
  beyond the 256 that CI runs, and is now a fixed test. `PROPTEST_CASES=30000 cargo test -p shardfeed-core group` passes.

At first any admin could exclude any other. A senior admin could then overturn a junior's exclusion at any later time, by claiming to have excluded the junior
concurrently; nothing in the graph tells that from a real partition. Juniors can no longer exclude seniors. The price is that a founder cannot be removed.

## Which epoch is safe

The first idea was to ask whether every removal is a causal ancestor of the epoch. That needs reachability, and it is blind to a removal that later
becomes void. An epoch now states the hash of the removals that its author considered valid; safety is one comparison.

One option wrapped each epoch's predecessors in its entry. A control session hands over every missing key anyway, at 33 bytes each, and must
also hand over void epochs under which honest members wrote. The wrapping was dropped.

## Who proves its identity first

The first version had both sides send their proof at once, because either can claim to be ahead. Anyone who saw an invite code could then list the members that
came online. Sides now prove which epoch keys they hold before anyone names itself. A joiner still goes first, so a join has no extra round trip.

That stops holders of a code, but not a modified client of a former member. After a rekey on both sides of a partition, two honest members share only an old key,
exactly as a member and a former member do, and one of them must go first.

| Option for that case | Why not |
|---|---|
| Refuse | The partition never merges. |
| Seal the identity to every device on the roster | One HPKE operation per device and session, and two members added on different sides still cannot meet, which breaks P4. |
| Show a signed `StartEpoch` that the peer lacks | It names that epoch's author instead, and fails if each side's author is unknown to the other. |

## Joining when the inviter never syncs

A code of only the control secret is short, but useless until the inviter's operation reaches another member. The code carries a signed invitation with the
inviter's certificate instead. The same attestation type lets a removed device verify its notice without receiving a log.

## What random histories found

`random_membership_changes_converge` lets six users invite, appoint, exclude, leave and crash across two partitions, on whole nodes. Every directed scenario
passed at commit `7352cba`, but 9 of 1,000 seeds ended with a device and the roster in disagreement. The wrong assumption was that a removed device can stop listening.

| Cause | Fix |
|---|---|
| A departure or exclusion reached only members that were removed concurrently, so the survivors never saw it | Keep a removed peer's operations if they remove a member; former members check again at doubling intervals |
| The invitee of a concurrently excluded inviter was unknown to everyone and retried for ever | Send it the inviter's removal notice |
| A second invitation became void while the first membership was valid again | A device follows whichever membership is active |
| Closing a circuit as failed discarded the notice that was still queued | The receiver of the last verdict closes |

The periodic check alone left 4 failures in 800 seeds; with the other fixes, 1 in 1,500, which was fixed too. The failing seeds are a test.
Keeping the control channel open permanently would also have worked, but a former member's digest never matches, so forwarders would repair it for ever.

A later test found that joiners all had one control digest. A forwarder that had backed off from a refused stranger treated the real invitee as the same case, and the join
missed 60 s. A non-member's digest now includes its device id, and a joiner never becomes a forwarder's reference digest.

## What a reading of the code found

None of these appeared in random histories, whose users had one device and an unmodified client.

| Fault | Fix |
|---|---|
| A founder that left on a recovered or outdated device named cut-offs without its other device's operations, which removed the members that it had added | The departure is appended after a member's membership logs arrive, and hides no message |
| A leaver could replace its departure by a backdated one with later cut-offs | Departures do not cut each other, so the earliest cut-off applies |
| A leaver could start the next safe epoch itself and keep reading | An epoch is safe only while its author is on the roster |
| A device linked by a stolen primary kept its authority, got keys in bundles and could invite other users | Devices need confirmation after such a revocation. The certificate stored beside each log could not be used: members hold different ones, so rosters would differ. |
| A stolen device could copy the public certificate of its revoker's later retirement, and cut the revocation with it | Only the signer of a certificate names cut-offs |
| A device revoked while its user was only invited could join later | The revocation is queued for groups in every state |

Simulation seed 16142 showed that a member on the other branch of a fork hid the whole log until the fork proof arrived. It now hides from the cut-off on.

## A flooded inbox

In release 0.1.0, one flood at the greatest priority blocked an inbox for good: after 10,240 envelopes, an invitation had a 2.5% chance
(calculated) of outranking one by its id. Any fixed order has such a maximum. Expiry needs a clock, evicting by arrival makes holders
disagree, and proof of work costs a phone more than an attacker. The owner now signs a higher maximum when the inbox is full at the present one.
An attacker who keeps flooding still blocks it, because an envelope must not identify its sender.

## Join time

`scenarios/year-of-history.toml` has one join of a 500-member group with a year of messages, through a relay at 1 Mbit/s and 100 ms. The machine was a heavily loaded 32-core VM.

| Export order | Runs | First message | All announcements |
|---|--:|--:|--:|
| Each announcement followed by its whole log | 1 | 1.75 s | 153 s |
| The start of the most active log, every announcement, then the history (`4127044`) | 3 seeds | 1.75 to 1.76 s | 3.29 to 3.30 s |

The three runs were stopped at 31 s, before the history had arrived. Over loopback with one message per member, one run of `shardfeed-lab bench join` took 0.21 s and 371 kB.

## Names and direct chats

| Where a member's name travels | Outcome |
|---|---|
| The public profile | Subscribing to 267 profiles shows the roster to the relay. |
| The membership log | A second log per member, and every join recomputes every roster. A mirror reads it unless it is sealed. |
| A sealed entry in the message log, which joining announces anyway | Chosen. It takes a sequence number, like a tombstone. |

Two users who write first have no shared secret from which to derive one group: a device holds neither user key, and may not know the other's devices.
Reposting one side's messages into the other group would change their ids and duplicate them across devices. Both groups therefore stay, and queries merge them.
