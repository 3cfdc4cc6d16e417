# One copy of a file per link

## Problem

Every reader had a route of its own, with a key of its own, to whoever offered first. Readers asked before the mirror had the file, so that was the author.
Eight phones on a LAN fetched eight copies.

## Options

| Option | Result |
|---|---|
| Readers wait for the mirror's confirmation | Not built. It adds the whole upload to the latency, fails when the mirror is away, and does nothing for a group without one |
| Merge only once an offer returns | Not built. Each query still reaches every member: 150 x 150 x 150 B is 3 MB for a photo of 100 kB |
| A tag beside the query | Not built. Anyone could send the tag of one file with the query for another, and a forwarder cannot tell |
| The sealed query is the tag | **Chosen.** Sealing is deterministic, so one key per epoch makes the queries equal. Requests and responses are sealed under a key that is bound to the tag |

- **One tag per file.** A reader used to ask for the plain copy and for the mirror's sealed one at once. That would be two tags and two uploads. It now asks only for the sealed copy, with the
  blob id masked so that any member can answer. The mirror's own fetch has the same body, so "upload to the keeper first" needed no rule.
- **Loops.** A node sends a merged query on every link that has not just had it, including that of the first requester. Otherwise two floods that meet hide a holder from one of them.
- **Floods.** A test that expected no file byte at an uninvolved member found 158 B per file: the mirror's query went to the whole group. A keeper's first query now follows the `Keep` back, and a reader's goes only to relays.
- **A forwarder can replay or swap responses.** A mirror cannot verify blocks, so each response's block number is now compared with the request.

For the LAN, an election by flooding was rejected by calculation: about 30 kB per file in a village of 100 phones. A claim takes one path up the existing tree. It needs no reply, because the
query follows its trail and merges at the claimant.

## Results

On the simulated network (`file_crowds.rs`), with photos of 100 kB and readers on 1 Mbit/s. Each column includes the ones before it.

| Case | Before | Merging | Claims |
|---|--:|--:|--:|
| 40 readers, 3 photos, a mirror: uploads; last reader | 27.9; 69.7 s | 1.02; 5.8 s | The same |
| 150 readers, 1 photo, a mirror | Not run | 1.03; 3.4 s | |
| 30 readers, 3 photos, author on 128 kbit/s; one copy takes 18.8 s | A read fails | 1.02; 21.4 s | The same |
| 12 readers, 3 photos, no mirror | 9.5; 26.1 s | 1.02; 6.0 s | The same |
| 8 phones on a LAN: copies on the uplink; on the backhaul | 8.16; 8.08 | 8.05; 1.02 | 1.02; 1.02 |

With real processes behind shaped proxies, the 40 readers had all three photos after 3.7 s from 1.0 uploads, and the eight phones took 1.0 copies on both links, for group and for public photos.

## A second relay for public files

| Option | Result |
|---|---|
| The author asks two relays | Not built. A sibling that refuses would cost the phone a query per file at every reconnection |
| The author's relay asks one sibling | **Chosen.** It costs the phone nothing, and the backhaul one copy |

That copy is best effort: nobody replaces it if the sibling loses it, and files that were confirmed before 0.5.0 get none until they are offered again.
