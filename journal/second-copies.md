# Second copies in large LANs

## Problem

With compressed text, the two villages of `valley-300-real` received 2.3 to 2.7 times their bound from the relays, and households 1.4 times ([compression.md](compression.md#in-the-lab)).

The suspects were small backlogs that need no claim, and claims that are granted before the LAN's tree has formed. A trace of every claim cleared the second: 138 of 9,500 tokens
in the villages were granted twice. But 37,000 waits timed out, and 4,500 of all 14,600 grants were for a later generation.

The holders were not slow. The first waiter had its reply a median of 0.4 to 1.6 s after the grant, and `Busy`, which is a control frame, reached the others in 0.5 s. The same reply then took a median of
3 to 7 s, and a tenth over 10 s, to reach the others. Replies are backlog, and queue at each hop behind all earlier ones. Compression made that worse, because the uplink serves more claims a second.
The phones ran on a saturated machine, which stands for slow phones; a quiet one was not traced.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Not built. Every stalling holder would cost that time, also in a household. |
| Restart the timeout at each delivery from the holder's link | [Tried earlier](bugs/stalling_phone_delays_lan.md). Other holders' replies then hide a stalling one. |
| Replies at interactive priority | Not built. Live entries would wait behind a village's whole backlog. |
| **Restart it only at a reply to a wait that is at least as old** | Chosen. Such replies show that the queue has not reached this wait yet, and they end about a second after it if there is no queue. |

A wait still ends after 25 s, so a holder that spaces its replies gains no more than one that holds a large claim.

## Results

Single runs of `valley-300-real` with Chinese SMS at natural lengths, at a load average of 200 to 350 on 32 cores. The second build also has [uploads of invitations](invitation-uploads.md), which account for 0.1 MB.

| | Before | After |
|---|--:|--:|
| Timeouts | 36,951 | 2,143 |
| Grants of a later generation | 4,520 | 738 |
| Copies: villages; households | 2.67; 1.43 | 1.86; 1.38 |
| From the relays | 12.9 MB | 10.2 MB |
| p99 | 34.2 s | 27.8 s |

## The repairs for "its channel has no fills"

The first run had 695. They are two kinds:

| Count | Channel | What the circuits carry |
|--:|---|---|
| 555, in the first 10 s | A public topic that a phone without a relay link follows. The port is the relay's own, which it has just begun to serve. | That phone's backlog: 82 kB, with no repeated record. They waste nothing but their handshakes. |
| 122, after the invitations | The control channel of the group | The addition, which the group's channel delivers too |

The control digest covers all membership logs, so each addition changes it at every member, at slightly different times. A mirror's session also sends its new digest with the entry itself, before the
device has stored that. In half of `valley-mirror-800`, one invitation and its join caused 784 answers in control sessions within 4 s, 198 of them by the mirror.
