# Independent check at `c481e25`

A model that wrote none of the code ran these checks on a shared 32-core virtual machine, at load averages of up to 53.
They found no new product fault. The [open failures](checking.md#open-failures) of the simulation were not examined.

## Runs

| Check | Commit | Extent | Result |
|---|---|---|---|
| Scripts for earlier faults, unchanged | `27f71ee`, `c481e25` | 75 black-box and 9 simulation scripts | All passed at both |
| `check-history`, seeds 41000 to 41003 and 41005 | `27f71ee` | 441 faults, 25 of them restores; 34,160 acknowledged entries | No violation; slowest delivery 16.7 s |
| `check-history`, seeds 41010 to 41015 | `c481e25` | 543 faults, 28 of them restores; 40,409 acknowledged entries | No violation; slowest delivery 14.8 s |
| Upgrade tests | `a475a70` | 10 tests on the archives of three releases | All passed |
| `scripts/fuzz 20` | `a475a70` | 23 targets, 20 s each | No failure |

Seeds 41000, 41003, 41012 and 41015 had wrong clocks. The history runs kept their data on tmpfs. Power losses were not repeated.

The upgrade tests compare up to 15 API responses of each data directory and backup with those that the release gave, run
`storage check`, and import a bundle. They do not compare `stored_elsewhere` on entries with attachments. The archives do not
name the commit that wrote them: two were added 5 commits after `aebb704` and 15 after `f8e484f`. They were not regenerated.

## Deliberate defects

An uncommitted build of `a475a70` selected each defect by an environment variable and ran `simulate --seed 41000 --count 100`.

| Defect | Failed seeds | Checks |
|---|--:|---|
| None | 0 | |
| `attach_run` does not compare the previous hash | 4 | `integrity` |
| A conflicting run counts as a duplicate | 17 | `delivery`, `roster`, `integrity` |
| `is_stored_elsewhere` is always true | 100 | `stored-elsewhere` |
| A leaver purges without a handover | 2 | `delivery` |
| A removal withdraws late messages | 6 | `withdrawal` |
| Receipts are never reset | 0 | Missed; 2 of 300 seeds caught it [earlier](checking.md#deliberate-defects-again) |
| `accept_late_entries` accepts every stored entry | 0 | Missed again. The totals equal those without a defect, so these seeds may never reach the case. |

The unit tests and the history checker were not run with these defects.

## Changes to the simulation's checks

These judgements come from reading. No run showed a product fault that one of the changes hides.

| Commit | Judgement |
|---|---|
| `9fe916c`, `163d681` | No condition changes. |
| `e7d9a3f` | Stricter: it removes the exemption for peers with a budget. |
| `22e541f` | It extends an existing exemption to a concurrent recovery. Every subscriber must still show the kept posts. |
| `124f7cb` | It adds a user's action in one narrow case, and all checks still apply to that device. |
| `6773052` | Too wide. A restore overrules even a revocation that every node held, which ends `secrecy` and `removal` for that device. It should apply only once another node lists the device as the primary. |
| `4543922` | Too wide. A mirror that has yet to join ends `removal` for the message on all nodes. It should apply only if that mirror committed the message. |
| `438c72d` | Too wide. Every device repeats all follows, which hides one that a live device failed to pass on. Only the doubtful device's follows should be repeated. |
| `ca26184` | Too wide. After a void departure, a user who then left validly may return to a roster until the final check. |

The last four were not narrowed. [checking.md](checking.md#kept) lists them as exemptions.

## Claims and their checks

The history checker's conditions match its P1, P3, P4 and order rows in [docs/guarantees.md](../docs/guarantees.md#history-checker),
and the rule that a list is gapless from sequence 1. Its fork and deletion phases ran, but were not read.

| Claim | Limit of the history checker |
|---|---|
| P1: fsync precedes a reply or a receipt | SIGKILL keeps the page cache; only a power loss tests this. |
| P1: an author that lost its disk gets its entries back | Disks are restored, never wiped. |
| P1: `stored_elsewhere` is true | Checked only at the three restarts of all nodes, and not for attachments. |
| P3: non-members learn no roster or sequence number | The search has no pattern for either. |
| P3: a removed party gets nothing more from a node that has heard of the removal | Only messages whose author knew of it count, not those whose sender knew. |
| P4: 60 s on any path | Measured after the writes stop. Membership changes get a further 60 s, in which their calls are repeated. |
| P4: unverifiable data is refused | No peer lies; the simulation covers this. |
| P4: a bottleneck link stays busy with useful data | Not checked. |
