# Invitations as uploads

## Problem

An inviter replicated its invitee's inbox until the invitee joined. It therefore downloaded the envelopes of all other inviters, and every like and follow of that user.
For `n` pending invitations of one user, the relays sent `n * n` envelopes of 1.1 kB.

`valley-mirror-800` shows it, because its six stand-ins are on every roster and have no log yet ([mirror-audits.md](mirror-audits.md)). In a trace of half that scenario, relays sent devices
9.8 MB of inboxes, of which 3.6 MB were repeats, and received 5.0 MB, of which 4.6 MB were repeats. No inbox overflowed.

## Options

| Option | Why not |
|---|---|
| Leave the inbox once it is synced | Each inviter still downloads the earlier envelopes, so it only halves the bytes. |
| Replicate only small inboxes | The same, unless the relay tells the size first, and it keeps two behaviours for one case. |
| A selection of the inviter's own envelopes | The inviter could not tell an eviction from a delay, nor learn the priority that outranks a flood. |
| The outbox of inbox messages | It drops the 513th recipient, repeats for 16 days after an invitation has ended, and checks for an eviction by sending the whole envelope. |
| **Upload each envelope, and ask by id whether the relay still has it** | Chosen |

The inbox is still replicated with neighbouring devices, so that a relay which confirms and then drops an envelope cannot stop two devices that have a direct link. It is replicated everywhere
without a relay, and while one refuses or is silent. Only the chosen option was built.

It costs 65 bytes per pending envelope at each new link and each repetition. An eviction is repaired at the next repetition, after 30 s to 30 minutes, and no longer at once.
The relay itself restores the first 64 invitations of an inbox.

## Results

Single runs of half of `valley-mirror-800` (400 devices, seed 2), on a machine with ten times more load than cores, so the times are not comparable.

| Whole run | Replicated inboxes | Uploads |
|---|--:|--:|
| From the two relays | 48.6 MB | 38.0 MB |
| Pushes in that | 10.8 MB | 1.5 MB |
| To the two relays | 17.3 MB | 8.6 MB |

A tenth of those devices has no link to a relay, and still replicates.
