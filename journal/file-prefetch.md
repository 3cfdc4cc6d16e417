# Prefetching, and files during a catch-up

## Problem

The page's script fetched every picture and voice note of up to 1 MB, of all chats and follows: about 13 MB per member after six hours. Other clients fetched nothing.
Files and text shared the relay's uplink without any order, and in `valley-photos` no device finished its text.

## What is prefetched

| Option | Result |
|---|---|
| A preview inside the entry | Rejected. 3 kB in 7.5% of the entries would add 225 B to a mean entry of 387 B, and text could not overtake it |
| A preview as a further attachment | **Chosen.** Keepers, deletion and handover need no change. 160 pixels at quality 0.5 took 1.3 kB for the tests' drawing; no real photo was measured |
| Every chat, until it has been ignored for 14 days | Rejected. A new phone would fetch the files of all 40 groups |
| Chats whose read marks advanced in the last 14 days | **Chosen.** The marks are shared, so it holds on all of the user's devices |

The queue is stored, because a phone that wakes for seconds would otherwise start again each time, and would fetch what its user had deleted.

## The order on the uplink

Prefetches use the catch-up's credit, block by block. A request that waits for credit is not sent, so no timeout runs. A phone that prefetches from a LAN neighbour also needs credit;
otherwise it would draw the blocks through that neighbour's uplink. One grant in 16 goes to the oldest request, so a prefetch asks for one block only.

- **An opened file with credit of the first class waited 46.9 s** on the simulated network, because a relay grants nothing while the backlog that it accepted before metering is still queued.
  Its first 512 KiB now need no credit, and it takes 1.4 s. Prefetches got 0.1% of that uplink.
- **On a relay with an upload limit, prefetches took 81 to 85% of the uplink.** The limit builds no queue, so the uplink's window stayed large and the relay never metered.
  The window that decides on metering is now capped by the limit. Prefetches get 0.1%, and the opened file takes 1.4 s instead of 4.2 s.
- **That alone delayed a short backlog from under 6 s to 46.2 s** (`a_group_does_not_wait_for_the_public_backlog_of_other_links`), for the same reason as the opened file above.
  Early classes now get half a window of credit per second while sessions hold a window or more of the load. Granting that under any load failed nine tests
  of a relay that must grant nothing. It was not measured in a scenario.
- **Without metering, a turn for an offer still writes a whole record**, and so carries blocks at the weight of urgent messages. Leaving them out of every such turn failed
  `every_priority_keeps_a_share_under_an_interactive_flood`; the last two rows below, and the runs of `valley-300-real`, had that change. Leaving them out unless more urgent messages
  alone fill a record passed it, and cut the 81% to 38%, about the share that their weight gives them.

## Uploads

No relay meters its inbound direction, so credit for uploads had no effect and was removed. These are single runs of `valley-photos` on a machine with a load average of 100 to 200.
The runs lasted 150 to 360 s, and other changes to the catch-up landed between the first three. All 111 MB of files start on their authors' phones, and the inbound directions carry 0.47 MB/s.

| Version | Text p99 | Inbound file bytes | Opened file, p50; p99 |
|---|--:|--:|--:|
| No files, with the code of the third row | 62.6 s | | |
| Merging, claims and credit | No device finishes in 350 s | 143 MB | 27 of 39 unfinished |
| A relay starts downloads as their offers' delay allows | No device finishes in 180 s | 69 MB | 21 of 39 unfinished |
| It accepts 2,048 requests, and forwards no deferrable query to a device while they wait | 139 of 300 unfinished at 98 s | 33 MB | 43 s; 65 s |
| **Deferrable searches stay in the tree, end early, and run singly after a failure** | **86.8 s** | 40 MB | **28 s; 47 s** |
| A metered device starts one search in 20 s; not kept | 88.8 s | 33 MB | 26 s; 62 s |

The limit alone failed, probably because a relay with 512 waiting downloads refused more, and after three refusals an author uploads to a member, through the same relay.
The last row assumed that queries filled the inbound direction. That came from a counter that missed the blocks from a relay's own devices; most of those bytes are uploads.

Text takes 1.39 times as long as without files, against a target of 1.1. Until it had finished, the relays sent 3.6 MB of files, 28.7 MB of text without files, and 33.8 MB with them.
The extra repeats, pulls and circuits were not traced. In this scenario an opened file is only on its author's phone, and the time includes up to 15 s in which the reader or the author had no relay yet. The rest of that wait was not traced either.

In `valley-300-real` with `files.share=0.15`, where keepers have most files, each LAN took 1.05 copies, text took 83.0 s, and an opened file 8.9 s at the median and 15.4 s at most, which can include the same wait for the relay. Without files, text took 63.3 s, so the ratio is 1.31; files had 7.4 MB of the uplinks until then.


## An opened file behind unmetered backlog

A relay accepts about 128 KiB per link before it begins to meter, and an opened file shared the catch-up priority with that. In `valley-300-real` with `files.share=0.15` it took 9.0 s at the median and 16.1 s at p99.
While it meters, a relay now sends a device the first 128 KiB of an urgent route as interactive. On the simulated network, a photo of 100 kB that is opened 3 s into the return of 8 readers
through 40 kB/s takes 6.4 s instead of 10.1 s, and 3.9 s from a mirror. The lab has not measured the change: runs at a load average of 300 took 1.7 times as long even without files.

The ratio of 1.3 for text is not explained. In that simulated return, 48 voice notes for each reader delay the text from 274 s to 276 s. In the lab, credit for files was granted only from 72 s on,
when over 90% of the devices had their text, so the order of grants is not the cause. Two ideas were not measured and not kept: the smallest upload window while a relay meters, and longer claim timeouts for prefetches.

The lab's test of prefetching bounded the copies per LAN at 1.3, which depends on claims that time out in real time. It now bounds the copies per device, and `phones_on_a_lan_fetch_each_photo_once` those per LAN.
