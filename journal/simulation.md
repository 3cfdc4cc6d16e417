# Deterministic simulation

## Design

The simulation runs whole production engines, including Noise and SQLite in memory, instead of the
session and router alone. A seed costs about 0.3 core-seconds. Most bugs below lie between two
components that each passed their own tests, so the narrower simulator would have missed them.

The simulated disk is a transaction boundary: a crash drops what was not committed. It cannot notice
a missing fsync; the power-loss check does ([checking.md](checking.md)).

Each seed draws a subset of the 13 faults. Admins never lose a disk, because the model could then not
say which roster is right; concurrent membership histories have their own randomised test.

## Sweeps

| Commit | Seeds | Failed |
|---|--:|--:|
| `942aef6` | 48 | 13, of which 8 never ended |
| `ddc234e` | 3,000 | 55 |
| `5081789` | 20,000 | 5 |
| `eae8b44` | 100,000 | 21; each passes after the last two fixes below. The sweep was not repeated. |

## What it found

| Seeds | Cause | Fix |
|---|---|---|
| 8, 12, 17 | The router and the engine answered each other's subscription changes for ever | Match public selections after the engine has handled its events |
| 10, 43 | The session of a relay behind a phone was never polled for output | Poll it through its tunnel |
| 14, 44 | Both ends of a tunnel could believe that they offer the topic table | Order the ends by role |
| 45 | A join recorded on a branch of a forked log never reached the user's other devices | Apply settings from branches too |
| Many with wipes | Two recoveries were flagged as a root fork; a recovery from an old root voided an honest device; a recovery waited for a root that nobody held | [recovery.md](recovery.md) |
| 16142 | An author forked and was excluded with a cut-off on one branch; members on the other branch hid even the common prefix | `29e841f` |
| 3127, 3918 and about 1 in 5,000 | A list on a full disk failed, because it first wrote the deferred timeline index | `7d23242` |
| 27938, 61837, 91190 | After failed repairs a forwarder's rotation paired the same two joiners for ever | `a0b8f9c` |

## Wrong guesses

- Seed 3127 was first blamed on the harness, which failed a query when the step's commit failed. That
  differed from the real runtime and was changed (`5520f86`), but the seed kept failing.
- The last three seeds appeared right after a change of the control protocol and were blamed on it.
  The fault was in the router.
- The model required an entry whose author was wiped and whose only other holders were then excluded
  (seed 229). No member may sync with those holders, so the model was wrong (`2d95e25`).

## Scripts in place of seeds

The suite kept 125 seeds that had once failed. A later commit added one random draw, after which most of them described
other runs and still passed. A seed now only generates a script of explicit steps, and the tests keep scripts. A step that
names a missing node does nothing, so delta debugging can remove any step: failures of 100 to 200 steps shrink to about 10.
The first ten scripts were written from the table above and were not run against the old commits.

## An oracle for racing removals

The first model let only admins with a safe disk change a roster, and treated everything past a cut-off as optional. It so
accepted the erasure of messages that members had read. Predicting the roster under races would need a second
implementation of the product's rules, with the same mistakes. The model instead records what each node has shown, and
requires only what follows from the promises:

- A change counts as durable while a node that is never removed has shown its effect.
- An addition is certain if it and its author's authority were shown by whoever later removed that author.
- A removal is certain unless its target removed its author, an admin lifted it, or somebody invited the target again.
- Everything else must only be the same on all members.

A revocation has no effect that other members can observe. After 60 s of a healed network, every member therefore writes
once more, and no revoked device may show that message.

Before the changes to removal, 90 of 200 seeds failed with the order check off, and 40 of 40 with it.

| Wrong assumption of the model | Correction |
|---|---|
| A deletion by an author that then forks must hold everywhere. | The outcome is open. |
| A node that drops its own messages reports `stored_elsewhere` truly. | It is exempt. |
| An entry of a crawling peer must be on all honest nodes or none at the deadline. | It can arrive in the last moment, so it is not checked. |
| A confirmed entry is in the peer's store at the next check. | A peer with a budget may have evicted it. |
| A primary that its predecessor revoked makes no decisions, although it stays the primary (seed 113 with mostly communities and device changes). | It keeps late deletions. The members must still agree. |
| A community's late entries need no decision. | Nothing justified that: the model only lacked an index for them. They are kept and deleted like posts, and a kept warning of the office must reach every member. 150 such seeds found no fault in it. |
