# Mirrors as the default path

## Problem

Two phones that are never online together could not exchange a message. A mirror needed its operator's consent per group,
learned the group's name, and could confirm a message whose key existed only on its author's phone.

## Decisions

The options were compared by argument. Only the chosen ones were built.

| Question | Option | Effect |
|---|---|---|
| How a relay learns of a group | An invitation in its inbox | No answer, so `full` and `refused` look like `pending`. An inbox is a bounded queue that strangers can flood. |
| | A service per relay (chosen) | One circuit carries up to 256 groups and returns a verdict for each. A wiped mirror is simply asked again. |
| How keys reach a device that was never online | A ledger operation per device and epoch | Every member stores every envelope for ever, and nobody knows the device until its user's root is fetched. |
| | Key packages on the mirror (chosen) | A package replaces older ones, and a device fetches only its user's envelopes. Its size follows the devices, not devices times epochs. |
| How a recovered device reads | A public recovery key per user, as one more recipient | A new field in every root, and one more envelope per user in every rekey. |
| | The lost device's decryption key in the keyring (chosen) | One entry per device. The recovered device opens the envelopes that exist anyway. |
| What the mirror gets | The members' descriptor | It contains the name and the control secret. |
| | A reduced descriptor (chosen) | The mirror can verify control entries but cannot derive the name. |

Key packages travel in the session that hands over a new sync key. A mirror cannot fetch an epoch's messages before that, so
its receipt covers the key without a second kind of receipt.

## 30,000 groups

Single runs of `shardfeed-lab bench mirror` at a load average of 90 to 160, so the times are upper bounds.

| Workload | Change | Result |
|---|---|---|
| 3,000 groups | | 280 groups/s, 103 MiB, restart to first message 1.9 s |
| 30,000 at once | | Timeout. Finding a service's channel by a linear search took 77% of the relay's processor time. |
| The same | An index by key | Timeout at 1.07 GiB. A third of the time went to estimating the memory of open circuits. |
| The same | At most 8 direct circuits per link | Timeout |
| 30,000, from 10 devices at a time | The same | 82 groups/s, 632 MiB, restart to first message 5.7 s, 13 kB/h per idle device |

### All devices at once

Release builds on an otherwise idle 4-core machine, one run per row. The relay's CPU time ends when it has stored every group.

| Change | Groups/s | Relay CPU-seconds | Peak MiB | Restart, s | Idle device, kB/h |
|---|--:|--:|--:|--:|--:|
| None (`08f673c`) | 124 | 153 | 436 | 4.85 | 49.4 |
| `0c7bf38`, `232901b`, `df92253` and `6160cef` | 139 | 131 | 405 | 2.30 | 31.6 |
| And `3342ad4` | 133 | 133 | 401 | 3.07 | 12.9 |

Two costs grew with the number of groups. Refreshing a device's slot table looked up and hashed all of its tags: 10% of the relay's time at 90 s, and 21% at 160 s.
The scan for attachments listed all of the relay's own logs in every commit: 1%, then 5%. Without them, control sessions lead the profile with 28%.

A restart spent 29% on the names of 60,000 channels, which it now derives on all cores, and 23% on checking and copying the key-value table, which no longer builds a map.

The idle traffic was audits whose retry delay had grown while their group waited for its join. A control session with the mirror now resets that delay.

With the relay and all devices on one core, the last build had stored 81% of the entries after 815 s and was still progressing, when one device had seen no confirmation for 180 s.
The cause was not traced. By reading, a join that outlasts its timeout waits for a request with a delay of minutes, and a device stops opening receipt circuits after seven attempts.

## Left open

A device whose root was on no relay when its user was invited has no envelope. It gets the secrets of the invitation, and
later ones when a member next comes online.
