# What an entry weighs after compression

## Measurement

The lab compares what each LAN receives from relays with the one copy that the bound counts. In `valley-300-real` with Chinese SMS at their natural lengths
([the run](compression.md#in-the-lab)), the bound has 73,489 entries in 57,440 logs.

| Per entry | Bytes |
|---|--:|
| Content | 23 |
| Signature: 64 bytes for 1.28 entries | 50 |
| What deltas and pulls add, in LANs of 2 to 4 devices: headers, seals, announcements and any second copies | 23 |
| Repeats, circuits, live entries and control messages, in the same LANs | 19 |
| In LANs of about 110 devices, everything beyond content and signature | 125 |

## Options

None was built. The savings are computed from the formats.

| Option | Saves, of about 115 bytes | Why not |
|---|--:|---|
| Half-aggregated signatures | 25 | A receiver could not pass an entry on singly, and every phone is a source. |
| Schnorr signatures of 48 bytes | 12 | They cannot be verified in batches, and are no standard. |
| One signature for all logs of a device | Not computed | Its proof would tell one group about the others. |
| A seal of 8 bytes instead of 16, since the signature authenticates | 8 of each entry that a mirror sends | It needs a construction of our own in place of AES-SIV. Members already omit the seal in packed batches. |
| Timestamps as differences in batches that are not packed | 2 to 3 of each such entry | About 1%. It was [built later](uplink-bytes.md), since bundles have only explicit runs. |

The one change: a packed entry gives a compressed length in units of 8, so it takes one byte up to 504 bytes. An uncompressed length of 64 to 127 now takes two.

The room is in the last row of the first table, which is a matter of claims and not of the format.

## Headers in fills

Households in `valley-300-real` without mirrors and direct chats received 21.5 bytes per group entry beyond content and signature. A chunk of 2 KiB has about 48 bytes of frame and seals. Single runs:

| Change | Bytes per entry | Kept |
|---|--:|---|
| None | 21.5 | |
| The last run of a chunk may exceed its size. Before, a run that was cut just short of it was followed by an explicit one, with two hashes, a signature and seals. | 18.7 | Yes |
| Also chunks of 6,000 bytes | 12.5 | No. Backlogs fell by 0.26 MB, but a `FetchGap` is answered with whole chunks to each device, and pushes rose by 0.17 MB. Such chunks also count as a passing backlog, which caused 7 repairs. |

An author's upload of one entry costs about 45 bytes more than that entry in a fill. In half of `valley-mirror-800`, where most authors return together, 37% of a household's entries came that way.
A relay replaces uploads with a fill only for ports that share a base, and a port that keeps up with the uploads has one of its own.

One signature for a run of a log already exists: an export keeps only the last, and the bound counts that.
