# Recovery by phrase

## Problem

A recovered device must displace a stolen primary that keeps writing. It must not hide honest entries when the root that
it fetched is outdated, incomplete or lost.

## Attempts

Counts are from `shardfeed-lab simulate --faults wipe,restore`, where a wiped phone recovers by phrase and writes at once.

| Commit | Design | Result |
|---|---|---|
| `50c7e0c` | Wait for the whole root, then append under a greater delegation number. Everything off that chain under a smaller number is void. | Correct against a thief. It never completed with only a follower in reach, because a follower's partial sync did not count as synced. |
| `3539357` | Also accept a follower's head if its certificates add up to the signed device table, and restate them on a new chain. | At least 17 of the first 200 seeds failed. |
| `9d4ab07` | A superseded certificate is void only once its signer is revoked, and the primary adopts the others. A fork needs the identical delegation. After a timeout, start a new chain from whatever is known. | 11 of 1,000 failed. |
| `19bc5dd` | Any link starts the timeout. | 0 of 2,000 failed; convergence after healing had a p99 of 22 s and a maximum of 33 s. |

The third row changed three things together, and other parts of the node changed between the runs, so the counts do not
separate their effects. The reasons for each:

- **Voiding by number was too eager.** It treated every replaced primary as a thief. Of two recoveries that had not seen
  each other, the later one unlinked the earlier one and hid its entries. The price of the new rule is that a thief's links
  stay valid until the user revokes the stolen device, and a link adopted before that needs its own revocation.
- **Two recoveries in the same minute got the same number** and were flagged as a fork although nothing was rolled back.
- **Waiting for the root can last for ever.** If the only phone and the only relay are wiped, no copy exists. Behind
  forwarders, two empty replicas have equal digests and never open a circuit, so the device is not even told that the root
  is missing.

One more fault appeared only when a test ran with other seeds. Heads are compared by sequence, so a node that held the
thief's longer chain often did not fetch the shorter chain that superseded it. A marker head with the chain's delegation
number fixed that.

## Keyring

A snapshot per change was the first plan. It would be about 20 kB for 300 follows and 40 groups (calculated), and would need
a delay that loses the last changes together with the phone. One sealed entry per change has 304 B and commits with the change.

A symmetric key would let a revoked device read all later entries from any relay. Entries are therefore sealed to a public
key whose private half derives only from the phrase.

## Removals that a recovery missed

At first the new table overrode the old one. With real processes, a recovery from a relay that had missed a revocation left
the revoked device live, also after the up-to-date relay returned. Three rules were considered:

| Rule | Effect |
|---|---|
| The new table wins | A device stolen earlier writes again. |
| Every old removal wins | A stolen primary can remove the user's other devices for ever, so it is never shut out. |
| An old removal wins until its signer is revoked (chosen) | A thief can remove other devices only until the user revokes it, as it could before the recovery. |

The chosen rule still loses a removal that arrives after its signer's revocation. A group can tell the two cases apart,
because its cut-offs name what the members held, so the primary also copies valid removals from its groups' rosters.
Without such a group nothing distinguishes them.

Revoking every device that a stolen primary linked was not made the default: it also removes the user's other devices.
Release 0.1.0 left them live without a word. Two stricter defaults were rejected. Refusing the call until the caller chooses
leaves the stolen device itself live for every existing script. Suspending the devices needs a reversible status, which root entries
do not have. The revocation therefore succeeds, and the remaining devices are reported until the user decides about each.

## Revoking a device with many logs

Cut-offs were a single list of at most 3,000 in the device's record. With 20,000 purposes the revocation failed outright:
the certificate that groups copy held the list twice, 150,413 bytes against a payload limit of 131,072. Had it succeeded, it
would have hidden 17,000 logs. The cut-offs now go into up to 64 further rows of the device table, which reuses the proofs,
replication and fork settlement of device records. The cost is that every follower fetches all of them, 25 bytes per log.

## Groups that only the lost device held

A one-member group stayed `joining` for ever after a recovery: the keyring has its descriptor, and no member exists to admit the device.
The options were compared by argument; only the last was built.

| Option | Effect |
|---|---|
| Put epoch keys and membership logs in the keyring | Relays would store group entries, against P3. |
| The founder admits itself after a timeout | Offline members look the same as none. The empty roster forgets exclusions, so an old invite code works again, and revoking the lost device cuts its logs at zero, which removes every member that it added. |
| The same, unless another user's log was seen | It also covers unanswered invitations, but a withdrawn one becomes valid again. |
| The same, only if the keyring states that nobody was ever added (chosen) | An invitation that never reached the keyring's relay is treated like a thief's: it holds until the lost device is revoked. |
