# Every byte on a relay's uplink

## Problem

In `valley-rejoin` the two relays send 951 MB for 752 MB in the bound, and 12.5 MB take a second ([the run](time-breakdown.md#the-reference-after-these-changes)). The lab's causes do not say which frames those bytes are.

## The account

One run of `valley-mirror-800`, halved to 400 devices and without mirrors, on a saturated machine. Each device logged every record and frame from its relay. The bound has 93,012 entries and 29.0 MB; the relays sent 37.6 MB.
Rows marked * are computed from counts and the formats.

| MB | What |
|--:|---|
| 1.2 | Framing of 58,000 records. 33,000 of them held only offers, advertisements or `InStep`, and 9,400 no message at all. |
| 1.2 | Previews, of which 1.0 are whole chunks that answer `FetchGap` |
| 1.0 | 111,000 advertisements of 9 bytes |
| 0.9* | Headers of entries: 9 bytes packed, 12 in public topics |
| 0.9 | Circuits. Half are the inboxes of stand-ins, which a sender without a relay replicates whole. |
| 0.8 | Replays and session pushes |
| 0.5* | The seals and frames of 9,200 uploads that no fill had replaced |
| 0.4* | The two seals and the frame of 9,800 chunks of fills |
| 0.4 | Repeats |
| 1.3 | The rest: second copies, announcements, a join and the router's control frames |

No item exceeds 3.5%, so the guess that one large item dominates was wrong.

## Changes

| Change | Alone |
|---|---|
| [Relative entries](../docs/protocol/batches.md#relative-entries) | A mirror adds at most 24 bytes to an entry and its signature instead of 30, for 100 logs with one entry of 200 bytes each. Packed batches gain nothing. |
| Offers and `InStep` wait up to 1 s for other frames while 64 requests wait for credit | Framing fell from 0.68 to 0.57 MB in the runs below. |
| An ignored lock admits 4 pulls, then 16 and so on | With 1,000 waiting sessions, the first late check starts 3 further pulls instead of 999. |
| A relay omits the info that a device has saved | An unchanged reconnection takes 437, 444 and 458 bytes with 1, 2 and 4 relays. With the info sent, it takes 470, 557 and 731, which includes the new request. |

The third addresses the 45 MB of repeats that one relay *received* in the reference, while its storer waited for the disk. That counter covers its devices' links and not the backhaul. A lock's check does not know that the holder's
response waits in the relay's own queue, so after 5 s the relay pulled from every device that had advertised the topic. This cause was read from the code; no run on one machine reproduced those repeats.

One run each of the same scenario with 200 devices and mirrors, at a load average of 180 to 260 on 32 cores, for a bound of 9.19 MB:

| | All four off | All four on |
|---|--:|--:|
| Sent by the relays | 14.70 MB | 13.57 MB |
| Deltas and pulls | 9.40 MB | 9.42 MB |
| Pushes; repeats and circuits | 2.84; 1.23 MB | 2.23; 0.74 MB |
| Framing | 0.68 MB | 0.57 MB |
| p50; p99 | 50.2; 72.2 s | 46.0; 66.8 s |

Most of that difference is in pushes and circuits, which none of the changes addresses, so it is probably noise. The 1.5% that relative entries should save is hidden too, because backlog moves between pushes and pulls.

## Not built

| Option | Would save | Why not |
|---|--:|---|
| One seal for a packed chunk instead of two | 0.5% | The channel's key would no longer protect a chunk that was exported under another epoch's key. |
| Packed uploads | 0.5% | It needs the first, and a mirror cannot import them. |
| Chunks of 4 KiB | 0.4% | Answers to `FetchGap` would double. |
| Advertised digests of 4 bytes | 0.6% | False matches would be 65,536 times as frequent. |
| Cancelling the first fetch at a takeover | Up to 2% | Grants after a timeout were 0.6 to 0.8 MB before labels removed what had arrived. They request the last class, so they mostly use capacity that no first copy needs. |
