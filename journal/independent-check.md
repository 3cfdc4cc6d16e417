# Independent checks

The first check was at `c481e25`; [the second](#second-check-at-70c6968) and [that of release 0.5.0](#release-050) follow it.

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

The last four were narrowed later. [checking.md](checking.md#kept) lists what remains of them.

## Claims and their checks

The history checker's conditions match its P1, P3, P4 and order rows in [docs/checks.md](../docs/checks.md#history-checker),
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

## Second check at `70c6968`

Another model that wrote none of the product ran these on 5 cores of the same kind of machine, at load averages of up to 54, with data on tmpfs.
Power losses were not repeated.

| Check | Extent | Result |
|---|---|---|
| Scripts for earlier faults, unchanged | 75 black-box and 9 simulation scripts | All passed |
| `check-history`, seeds 1799480612 and 52003; 1799480613 and 52004 with wrong clocks | 352 faults, 21 of them restores; 25,037 acknowledged entries | No violation; slowest delivery 28.5 s |
| `--upgrade-from` a build of `f8e484f`, seed 52001 | 85 faults; 6,630 entries | No violation; slowest delivery 5.8 s |
| Upgrade tests | 10 tests, on the three archives and on two new ones that builds of exactly `aebb704` and `f8e484f` wrote | All passed |
| `simulate --seed 5200000 --count 1500`, with the narrowed checks below | 14,517 faults, 2,641 removals | No violation; slowest convergence 47 s |
| The same from seed 9300000000, with [more roster and device changes](membership-races.md) | 14,070 faults, 5,663 removals | No violation; slowest convergence 37 s |

`check-history --upgrade-from` a build of `aebb704` (release 0.1.0) does not pass unaided. These are all four runs.

| Seed | Result | Cause |
|---|---|---|
| 52002 | The setup timed out | That release's `member_count` includes mirrors. The checker now counts the listed members. |
| 52002 | Failed in the final search: the mirror's files contain the group's name | It was only in `upgrade-backup-1`, which stays for 14 days, as the changelog says. |
| 52005 | Two members ordered a chat differently | Both still ran that release, which had no common order. No node had been upgraded yet. |
| 52006 | No violation in 93 faults and 6,424 entries; slowest delivery 15.6 s | The mirror's `upgrade-backup-1` was deleted from outside, 8 s after its migration. |

### Review of the simulation's changes

| Commit | Judgement | Narrowed to |
|---|---|---|
| `0624585`, `5c5c1a4` | No condition changes. | |
| `066661a`, `39ecdc9` | Stricter | |
| `bd433b7` | Stricter. What remains follows from trusting the phrase. | |
| `9fb6f60` | It corrects the model: an exclusion that no store holds cannot be enforced. | |
| `38bf9d9` | Too wide. It read the mirror's commits at the end, when a mirror also holds what a member accepted wrongly. | The commit precedes both the mirror's knowledge of the exclusion and the first informed reader. |
| `6dd52af` | Stricter, but any revocation still made every device of the user repeat all follows. | Only follows that no live device has made |
| `e38a136` | Stricter, but it required a return only if another device of the user was a member. It also exempted lost departures. | Every excluded device whose user is on the roster and was not invited again |
| `1d4cd96` | It exempts a violation of P3, and lasted for the rest of the run. | Only removals from before the mirror deleted the group |

With a deliberate defect, `is_removal_lost` always false, `lost_exclusion_of_an_only_device.ron` passes the earlier checks and fails the narrowed ones.
The other three narrowings come from reading, and were not tried with a defect.

### Faults behind the exemptions

| Promise | Sequence | Result at `70c6968` |
|---|---|---|
| P3 | While two members are offline, an admin excludes one and removes the mirror. The relay hears of both, deletes the group and restarts. The other member returns and writes. | With real processes, the relay mirrors the group again, confirms the message and later gives it to the excluded member. It keeps no record of a deleted group. Without the restart, it had not joined again after 60 s. |
| P4 | An admin excludes a user, and is restored from an earlier backup 5 minutes later. | In the simulation, the device is still `excluded` after 60 s, although the admin lists it. It asks only at doubling intervals. After a loss within 5 s it returns in 26 s. |

The first was fixed by [tombstones](../docs/protocol/mirrors.md#deleted-groups), and its exemption was replaced by a check. Two alternatives were rejected without a trial.
If a request by the remover lifted a tombstone, a restored admin would undo its exclusions on the mirror. If a tombstone named the removed parties, it would keep part of the
roster, and an exclusion that all members lost would bar the mirror even after a new addition.
The second remains. The device gets no new link or parent when the admin returns, so it would have to keep the control channel open for good.

With tombstones, 1,500 seeds from 3080000 passed. Of 2,500 from 3082000 with more roster and device changes, 3083057 failed, also without tombstones.
It is the second fault: the exclusion is lost just after the device's first check, and the next one follows 60 s later.

## Release 0.5.0

A model that wrote none of the product listed the promises of the brief and the manual, and checked release builds against them. The machine had 32 shared cores,
at load averages of up to 220, and the stores were on tmpfs. No run lost a confirmed entry or showed a wrong value. Two faults of liveness were found.

`check-history` calls no route of a record, a community or an alert, and its nodes never discover each other. The [feature checker](../docs/checks.md#feature-checker) was written
for those, from the manual and the OpenAPI description.

### Promises

| Source | Promise | Checked by |
|---|---|---|
| P1 | An acknowledged or shown write survives a kill, and one that a peer stored survives a restore. A refused one never appears. | Both checkers |
| P2 | Lists are gapless prefixes, and a fork is flagged | `check-history`; the other requires that a restore forks nothing |
| P3 | Outsiders, mirrors and removed parties get no content | `check-history` on links and disks; the other on disks |
| P4 | Connected nodes agree within 60 s, also on a LAN without its uplink | Both |
| Messages | Of one user's edits, reactions, votes, rows, pins and nicknames the later applies, and all devices select the same among concurrent ones | Feature checker, on every read |
| | A recall erases the edits and the quoted text. An edit resets confirmations. A revoked device's later records have no effect. | Its races |
| | Admins get and close reports, and other members cannot list them. A message from after a mute appears when the mute ends. | Its rounds and races |
| Community | A card enrols under faults, a copied one waits, and a withdrawn one is excluded. All members show the attested names. | Its rounds |
| | An official post reaches everyone and is never hidden. A dismissed officer's later posts have no effect. A relay that is safe to unplug takes no data with it. | Its rounds and races |
| | A card works on a LAN without the office or a relay. An approved card moves to the new account. | Once by hand: 0.9 s and 2.3 s |
| | A warning passes a backlog | By hand, behind 600 messages of 4 kB at 128 kbit/s: 0.2 to 0.5 s |
| | A warning, a vote and a file cross an outsider's phone | Once by hand: 30 s after the direct link was silently dropped |
| Alerts | An unread warning has an alert | Feature checker |
| Files | Every member can read a file unaltered, also after all have freed the chat | Both; freeing only by the feature checker |
| Browser | WebRTC links by introduction, by QR code and to a native box survive cuts and reloads | Three of the project's own LAN tests, on a debug build of `3b1b8e55` |

Not checked here: power losses, full disks, peers that lie, other alerts, Web Push, forwarded messages, direct chats, bundles, closed relays, and who can decrypt a report.

### Runs

| Check | Commit | Seeds | Extent of the runs that passed | Result |
|---|---|---|---|---|
| `check-history` | `052fc26b` | 110100 to 110106, three with wrong clocks | 540 faults, 35 of them restores; 38,141 acknowledged entries; 1,498 downloads | All 7 passed; slowest delivery 16.1 s |
| Feature checker | `052fc26b` | 120100 to 120105 and 120200 to 120205; 130100 to 130104 with wrong clocks | 569 faults, 24 of them restores; 119,744 calls; 17,196 acknowledged writes; 3,031 downloads | 8 of 17 passed, two of them before the races were added; slowest delivery 9.7 s |
| `check-history` | `39083ca9` | 110300 to 110303, one with wrong clocks | 305 faults, 19 of them restores; 21,837 acknowledged entries | All 4 passed; slowest delivery 13.9 s |
| Feature checker | `39083ca9` | 120300 to 120302; 130300 to 130302 with wrong clocks | 262 faults, 12 of them restores; 60,894 calls; 8,106 acknowledged writes | 4 of 6 passed; slowest delivery 6.0 s |
| `check-history` | `b2e28701` | 110400 with wrong clocks, and 110500 | 158 faults, 8 of them restores; 11,059 acknowledged entries | Both passed; slowest delivery 14.2 s |
| Feature checker | `b2e28701` | 120400 and 120500 | 147 faults, 6 of them restores; 33,226 calls; 4,561 acknowledged writes | Both passed; slowest delivery 11.5 s |

The feature checker's delivery times omit its downloads, which took up to 24 s for all files together. Later changes, such as the eviction order of `2738bd45`, were not checked.

The feature checker was still being corrected during these runs. These are all of its failures:

| Seeds | Result | Cause |
|---|---|---|
| 130100 | After 180 s no member showed a newcomer's name or badge | **The product.** It joined while two concurrent exclusions left no safe epoch, and its message log stayed empty. Ten directed attempts did not reproduce that. |
| 130300 | A relay stayed silent, and its retirement never ended | **The product:** [its clock went back](bugs/relay_reports_stop_after_clock_goes_back.md) |
| 120201, 120105, 120300 | Files of the group without a mirror were lost | Their authors had freed them on one member's confirmation, and the checker then restored or destroyed that device. The rule for last copies permits this, and the manual now warns of it. Files are now freed only between losses. |
| 120102, 120103, 120202, 120203, 130101 | The retirement waited for one device | That device was started with `--peer` and the retiring relay. The manual now says so, and the checker names the successor. |
| 120200 | A send was refused | The checker assumed that the end of a mute wins over a concurrent mute. |

Two deliberate defects in its set-up were both caught: a restore of which the model was not told, and a LAN without mDNS. No defect was built into the product.

`check-history --browser-adapter` failed at its first attachment, because the adapter decoded every body as UTF-8. That is fixed.
It still did not pass, with seed 110202 on a debug build of `3b1b8e55`: it reported a confirmed file that no other node held. The checker does not list the files that a browser keeps, and
both browsers' `blobs.sqlite` had that file's bytes. So no history with browsers was checked to its end.
