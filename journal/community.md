# A community

## Problem

Nothing represented the cooperative. Enrolling 60,000 members into 40 groups each meant 2.4 million joins by hand, anyone could take the village
head's name, a relay could be closed only with a list of ids, and a flood warning was an ordinary post. The answer had to be no server, verified
offline, optional, and without a new roster operation or rule of removal.

## Design

A community is an ordinary user. Its devices are the *office*. The formats are in `docs/protocol/community.md`.

### Logs

| Log | Writer | Holds | Who replicates it |
|---|---|---|---|
| `community.records` | Office | Charter, officers, relays, villages, batches, holders of overused cards, withdrawals | Members, relays, admins who opted in |
| `community.village.ID` | Office | The village's group offers, sealed under the key on its cards | That village |
| `community.channel` | Each officer, as itself | Official posts, each with its village | Members, from the officers whose scope covers them |
| `community.urgent` | Each officer, as itself | Urgent notices | The same |
| `community.requests` | An admin | A signal that its inbox was full and has been read | Those who wait for that admin |

The records grow with batches and exceptions, not with members: 60,000 cards are one record. Each subject is a register with a Lamport version, and
withdrawals are a set that only grows. The state is a fold of the sorted records, so arrival order and clocks do not matter. Channels need no
record: every village has one, and its writers are the officers whose scope covers it.

### Cards and posters

Each import draws a *batch secret*, from which derive the key that signs its cards, the key that opens reports of their use, and each card's 16-byte seed.
A card holds its terms (community, batch, serial, village, use limit), the name, the village key, a relay's address, the seed and the signature. A poster is
a card without a name and with a limit above 1. The office stores no code and signs a card again whenever it prints it.

### Credential

The seed gives a key pair, which signs the user id once. The *credential* is the terms, that public key, a salted hash of the name, the issuer's signature and
that binding: 238 bytes. The seed is then dropped. All of a user's devices get the credential as a setting, so a stolen device cannot enrol anyone else.

### Membership at a relay

A relay challenges an unknown peer key once. The device answers with its credential and an `AuthorityProof`, and the relay remembers the user for that key, so
a reconnection sends no proof. Members go on the relay's existing admission list, so the store has no second policy. Officers, listed relays and the office need only the proof.
A closed relay serves the community's topic to anyone, because a new member needs it, and forwards for everyone: a refusal limits storage, search and inbox messages.

A relay must store a member's topic whichever phone delivers it, so relays pass credentials on by cursor. A public log of the credential would have shown
the village to anyone who knows the user id. The relay enforces a card's use limit itself; otherwise one leaked poster would open it to everybody while the office is offline.

### Reports of relays

Each relay signs its status, and relays and officers' devices pass on the newest per relay. The first design used the office's inbox, where periodic reports would
have evicted the reports of card uses. A retirement is a record; "safe to unplug" is derived from the retiring relay's reports.

### Joining

An admin opts in by signing (community, village, group, invite URL token). The office lists that offer in the village's log. A member's request is an ordinary request to join with the
opt-in and its attestation attached, so every admin can open it, and an admin appointed later learns the opt-in from the request itself. An admin's device
calls the functions behind *Admit* and *Remove*, 0.5 to 2 s after an input changed. Resetting the group's links ends the opt-in.

Both sides must agree. Without the admin's signature the office could enter any group; without the office's listing any member could pull a village into its own.

### Single use

Two offline phones cannot know of each other, so a second use is detected, not prevented. An admin holds back a user beyond the limit and reports both users to the office. Members report
themselves too. The office then publishes the card's holders, as tags that only who has seen the card's key can test. Everyone else with that card is unapproved: held, or
excluded if another admin had admitted it. Approving moves a card to the new user, which is the case of a lost phone, and widens a poster.

### Who is who

A member writes its credential, name and salt to each of its groups, in the annotation that already carries its chosen name. Only officers' names are public. A reader
trusts only its own community's attestations. A chosen name is flagged if its UTS 39 skeleton equals that of a name attested for someone else, unless it is attested for this user too: villages have namesakes.

### Channels and urgent notices

An officer has two logs for all villages, with the village in the content. A log per village would have given the office 600. Each entry names the officer's *term*, and the
record that ends a term names the heads of those logs, so earlier notices stay and later ones have no effect, without a clock. A fork hides no warning: both branches are shown and flagged.

A notice is pushed on the link itself, outside any session. A priority inside the session does not help a phone that has just reconnected, whose session
has not opened yet, or whose stream already holds the backlog. The log is also an ordinary public log, so sessions and bundles carry it. The app labels a notice by its issue
time and expiry and never hides it. Read marks are per device: a warning that was confirmed on a tablet at home must still interrupt the phone.

Notifications carry only the mark of an imitation. They are plain text, in which a name could contain a copy of any other mark.

### Faults

| Event | Result |
|---|---|
| A log of records forks | It is flagged. On its branches only removals and withdrawals count, so a fork grants nothing and restores nobody. The office goes on in a new log, and must repeat what it granted there. |
| An office device is revoked | Its records count up to the revocation's cut-off. Posts beyond it stay visible where they arrived first; the first version read records like that, and a test showed a thief's appointment surviving. A batch after it is unknown: its cards admit nobody, and nobody is excluded for it. |
| That device was stolen | The thief has the secrets of earlier batches and can use their cards, or sign other names for their serials. A used card then shows as contested; unused ones must be withdrawn. The village keys show group names only. No record closes a batch. |
| The office recovers from its phrase | Batch secrets come back with the settings, so cards work and new reports open. The register comes back only from a backup. A card can still be withdrawn by its printed number. |
| An officer is removed | The mark goes at once. The record names the heads of its channel logs; later entries are stored without effect, and earlier notices stay. |
| The admin who opted in is removed, or its device revoked | The opt-in ends. Members who came by card can still be withdrawn. |
| An admin excludes a member by hand | No card readmits it. Its request is listed like any other. |

## Rejected options

None of these was built.

| Option | Objection |
|---|---|
| The office signs each user id after a scan | Nothing works until the office is reached, and a relay cannot let the new member reach it |
| A public list of members or card hashes | 60,000 × 32 bytes is 1.9 MB on every phone, and it is the register |
| A Merkle root per batch | A path of 16 hashes adds 512 bytes to the QR code |
| The office's device signs cards directly | Its certificate would be in each code, and revoking the device would void all printed cards |
| Batch secrets derived from the account secret | A revoked device could derive future batches |
| Group links on the card | A printed card misses later groups and resets |
| Offers in the public records | Relays would learn group ids, and every phone would fetch the offers of all villages |
| The opt-in as a roster operation | A new operation, and a new case for each rule of removal |
| The office as an admin of every group | It would read 9,000 groups and be the single point of failure |
| An inbox per village | Only a user can raise an inbox's ceiling, so a flood would block it for good |
| Publishing every use | The log would grow with the membership and show when each card was used |
| Blind credentials | They hide the user from a relay that learns it anyway, and make withdrawal expensive |
| An official channel as a group | It has a roster, which is a member list, and at most 10,000 members |

## Results

Measured with the optimized development build, on a 32-core machine whose load average was above 200.

| What | Result |
|---|---|
| Importing 60,000 rows in GBK, in 300 villages of uneven size | 1.0 s; 0.4 s when every row has a card |
| `card print` for all of them | 125 s, for 300 pages and 418 MB. Each QR code has 65 × 65 modules with a relay's full address. |
| 500 members who scan evenly within a minute, on the simulated network with one relay and one admin online | The slowest is a member 2.5 s after its scan. Simulated time omits the CPU, and the links are not limited. |
| The credential | 238 bytes; with a first device's authority proof, under 1,000 |
| One reconnection on the simulated network | 500 bytes without a community, 806 with one |
| A notice behind 3 MB of backlog on 128 kbit/s, simulated, issued before the phone reconnects | 1.1 s; 32.5 s without the push |
| The same, issued during the catch-up | 2.0 to 2.5 s; 2.4 s without the push |

With the release build and a load average of about 250, 60,000 cards took:

| What | Time |
|---|---|
| `card import` | 0.95 s |
| `POST /v1/community/register`; again, with no new row | 4.1 s; 3.4 s |
| `GET /v1/community/cards`, in 60 pages | 28 s, at most 1.0 s for a page |
| `card print`, for 300 pages and 249 MB, without a relay's address | 158 s |

One run of `valley-storm-notice-400` on a saturated host delivered three warnings to connected devices with a median of 1.2 s, a p99 of 2.1 s and a maximum of 3.3 s (1,029 samples).
Devices that were interrupted had them at most 6.9 s after their next connection. Ordinary live entries during a catch-up had a p99 of 32 s. One group entry missed its deadline by 1 s.

The test with 500 members takes 155 CPU-seconds, so only the stage `mass-enrolment` runs it: `cargo test --workspace --test node five_hundred_members_who_scan -- --ignored --nocapture`.

Of 58 variants of a register, as people and spreadsheets save it, none was misread. A second round found some that were: an unclosed quotation mark, two
members in a row, a formula's error as a name and a rounded member number are now refused. Totals and signatures are skipped.
A row without a name is refused with its line and not skipped, because a member would otherwise silently get no card.

## What went wrong

- Records were first read from every row of the topic with their purpose. That included the branches of a fork, so both sides of a fork were granted.
- A device recorded a relay as added one commit before the engine saved it. A crash in between would have left it without a relay.
- A request waited for the root of the admin who had opted in, so a phone that reached only another admin never sent it. It now waits for 30 s.
- Each repetition of a report was sealed anew, so a few members would have filled the inbox of an offline office. One day's repetitions are now one envelope.
- Requests beyond the 256 that an inbox holds waited for their repetition, up to 30 minutes. Repeating more often would load every relay while the admin is away, so the admin signals its return instead.
- A device whose budget had once been exhausted never fetched the officers' logs again, because only follows were subscribed anew. The random simulation found it in its first run with a community.
- A bundle listed its exporter's topic before the community's records. A member who had never been online skipped an officer's warning, because it did not yet know the officer.
