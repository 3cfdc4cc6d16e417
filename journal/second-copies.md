# Second copies in large LANs

## Problem

With compressed text, the two villages of `valley-300-real` received 2.3 to 2.7 times their bound from the relays, and households 1.4 times ([compression.md](compression.md#in-the-lab)).

The suspects were small backlogs that need no claim, and claims that are granted before the LAN's tree has formed. In a trace of every claim, only 138 of 9,500 tokens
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

## The first seconds

Few tokens are granted twice before the tree has formed, but they are the largest: every part of a village begins with the most active groups. They were 0.3 MB of the mirrors' pulls alone.
For 2 s after a neighbour's route has changed, a phone therefore claims its smallest backlog first. That interrupts the order by activity, which is why [it was dropped before](credit.md#options); the open chat,
direct chats and newest entries have earlier classes, and are not affected. Holding all claims for that time was not built, because it would delay every short outage of a household.

## Results

Single runs of `valley-300-real` with Chinese SMS at natural lengths, at a load average of 200 to 440 on 32 cores. All but the first have [uploads of invitations](invitation-uploads.md), which account for 0.1 MB.

| | Before | Timeouts that follow the queue; two runs | With the smallest first |
|---|--:|--:|--:|
| Timeouts | 36,953 | 2,143; 12,804 | 453 |
| Grants of a later generation | 4,534 | 745; 2,733 | 210 |
| Second pulls of a group in the villages, first 10 s | | 0.30; 0.38 MB | 0.12 MB |
| Copies in the villages | 2.67 | 1.86; 2.42 | 1.72 |
| Copies in households | 1.43 | 1.38; 1.46 | 1.37 |
| From the relays | 12.9 MB | 10.2; 12.4 MB | 9.7 MB |
| p99 | 34.2 s | 27.8; 36.3 s | 22.7 s |

The two runs of one build differ by more than either change gains, so the totals need a quiet machine. In the worse one, a tenth of the `Busy` frames took over 3 to 6 s. They then no longer
arrive in the order of the replies, which probably defeats the rule. Only the third row shows the last change by itself.

Without compression the middle build took 13.5 MB, so compression saved 24% in the better run, against a target of 30%.

## Slow phones

At 8,000 devices, villages still received 1.81 copies with compressed text and 1.50 in the storm. Half of `valley-mirror-800` without mirrors (400 devices, villages of 31 to 64) showed the same on a saturated machine,
where the phones waited for a core or the disk for 30 to 45% of the time. `Busy` crossed a village in 1 to 3 s, and the reply in 5 to 15 s. A trace and the code gave three causes:

| Cause | Change |
|---|---|
| A slow phone acknowledges once per step. A link between phones had a window of 16 KiB, which that delay also halved, so a LAN of 10 Mbit/s carried one window per step. | The window follows the size of the last acknowledgement. A slow path acknowledges single records, and keeps its small window. |
| A `Probe` that crossed a queued reply counted as a lost request, and the holder sent the reply again. | A phone ignores the probes of a link that it has served. |
| A claim that timed out requested credit with a small demand, and so went ahead of all first copies. The late replies came a median of 1.6 s afterwards, and 90% within 4 s. | For 25 s it requests the last class. |

| Single runs, load average 200 to 310 | Timeouts in villages | Grants of a later generation | Copies in villages | From the relays |
|---|--:|--:|--:|--:|
| Before; three runs, one traced | 7,991 | 646 | 2.00, 2.15, 2.07 | 15.7, 16.2, 15.9 MB |
| The window and the probes | 1,322 | 181 | 1.75 | 14.8 MB |
| Also the last class; two runs, the second of a later build | | | 1.60, 1.75 | 14.3, 14.8 MB |

The window and the probes were not measured apart. Most of what remains at this size falls in the first 2 s, before the relay meters, when every phone gets small uploads without an offer.
At 8,000 devices, a later build with these and other changes gave villages 1.55 copies with compressed text and 1.37 in the storm.

Two other options were not built. A signal that the holder has finished would let a liar stretch each wait to 25 s, also at an idle relay. A longer timeout under metering would leave the uplink idle behind a holder that has stalled.

## Uploads that a fill repeats

A relay passes its devices' uploads to its parent, and the parent's fill then includes them. Every port got the uploads and then the fill. A relay now skips an update whose labels a later chunk has.
Recording the labels of the chunks sent to each port was not built: it sorts a set at each turn, and keeps the upload, which has a seal and a frame of its own, in place of the packed copy.

## What else is repeated

In one traced run without mirrors, compression or either change, relays sent 27.6 MB for a bound of 21.9 MB. Nothing below was changed here.

| Bytes | What | Possible change |
|--:|---|---|
| 0.22 MB | Chunks that a device held, shortly after other chunks of that group. In the samples they ended a fetch: uploads and publications that its fill had included. | The relay counts the labels of the chunks that it has sent as held. |
| 0.17 MB | Chunks that a session on the LAN had brought first | |
| 0.11 of 0.24 MB | Answers to `FetchGap` that arrive after a neighbour's copy, because all phones of a LAN ask at once | A random delay would save about 0.4%, and delay those live entries. |
| About half | Live group entries that the LAN has already brought | The relay would have to know which devices share a LAN. |
| 0.80 MB | Framing, of about 20 bytes per record | Not traced |

Mirrors still serve their own devices in sessions. In half of `valley-mirror-800`, those pulls had 1% repeats, so serving them as fills would remove a path but few bytes. Their summaries for devices that then pull were not measured.

## The repairs for "its channel has no fills"

The first run had 695. They are two kinds:

| Count | Channel | What the circuits carry |
|--:|---|---|
| 555, in the first 10 s | A public topic that a phone without a relay link follows. The port is the relay's own, which it has just begun to serve. | That phone's backlog: 82 kB, with no repeated record. They waste nothing but their handshakes. |
| 122, after the invitations | The control channel of the group | The addition, which the group's channel delivers too |

The control digest covers all membership logs, so each addition changes it at every member, at slightly different times. A mirror's session also sends its new digest with the entry itself, before the
device has stored that. In half of `valley-mirror-800`, one invitation and its join caused 784 answers in control sessions within 4 s, 198 of them by the mirror.

A digest without the additions of members would remove those sessions, since members with equal keys share the group's channel. It was not built: the digest is computed at a start without loading the roster,
so it needs a stored value and one pass over all groups, and the rules of removal assume that equal digests mean equal membership logs.
