# Introducing browsers that share a LAN

## Problem

A browser device synced only through its relay, so eight phones on one Wi-Fi network fetched eight copies of a backlog. WebRTC
links them, but needs signalling, and a relay sees only a source address. Behind carrier NAT that can be one address for 4,000 devices on 100 LANs.

## Whom to introduce

The model in `engine/introductions/tests.rs` has 4,000 devices on LANs of 40 behind one address. A *cluster* is a set of devices that links
connect; 100 is the optimum and 4,000 the start.

| Option | Result |
|---|---|
| Devices with common subscriptions first | Rejected: an introduction would tell a stranger something about whom the other follows. |
| Every pair | 8 million connections. Not run. |
| Two adjacent source ports and one random device per request, under one token bucket | With port blocks, 1,707 clusters after 10 minutes. Random probes took the tokens. |
| Adjacent ports once, with half of the bucket reserved for them | 139 clusters. With random ports, 842 after 4 hours. |
| **The same, and devices with 3 links probe only while the bucket is idle** | Chosen. 131 clusters; with random ports, 791 after 4 hours and 345,000 failed probes. |

Devices remember their neighbours, so the search happens once: 6 s after a restart of everything, the first valley had 107 clusters from 7,739 introductions.
That first rule let remembered devices take every introduction of a device that had moved to another LAN. With a separate limit for probes, and one in every
repeated request, the figures are 122 and 826 clusters, and 106 after the restart.
The expectation that random ports would reach 200 clusters in 4 hours was wrong. A random probe succeeds once in 100, and 25 probes a second
are already about 50 kbit/s of the relay's uplink. Pairing by QR code also makes two devices remember each other.
Whether a given carrier allocates port blocks was not measured, and behind a reverse proxy the relay does not see the port.

## Proving that a link is local

| Option | Result |
|---|---|
| Carry only mDNS candidates | Not sufficient. A device on another LAN that guessed the address behind a name opened a channel as a peer-reflexive candidate. |
| Check the remote IP address | Browsers hide it in their statistics. |
| A limit on the round-trip time | Rejected for the reasons in [locality](locality.md). |
| **The nominated pair's remote candidate must be of type `host`** | Chosen. It then is a name that this browser has resolved by multicast. |

Two failures followed:

- Chromium gave IP addresses instead of mDNS names to a page with the microphone permission, which every user who has recorded a voice note may have.
  No two such devices linked. The connections are now made in an empty frame whose permissions policy denies both devices. Playwright's
  `grantPermissions` overrides that policy too, so the tests write the permission into the profile. Safari was not tested.
- Chromium never resolved the name of a Firefox that made the offer, and its candidate stayed peer-reflexive. Chromium asks once, probably before Firefox
  answers for the name. Adding the candidates again every 2 s after the channel opens fixed it; the proof then took 4 s in one run.

## Where the connection lives

A worker has no `RTCPeerConnection`. A `MessagePort` reaches only the worker's own page, but a pairing can start in any tab, so each stream has a `BroadcastChannel`.
The page buffers until the worker's first byte, which both roles send at once.

## Result

Eight Chromium processes behind NAT caught up 1,800 entries of two authors after an outage of the uplink. The relay sent 1.01 copies.

When all eight started in the same instant, they granted their own claims before any link was up. A device that remembers neighbours now holds its claims
while an introduction to one is under way. A fixed delay was rejected, because it would slow every start of a phone that is alone.

| Copies from the relay | No limit on the uplink | 1 Mbit/s |
|---|--:|--:|
| Without the hold (one run each, 470 kB) | 8.01 | 4.31 |
| With it (three runs each, 235 kB, at a load average above 200 on 32 cores) | 1.04, 1.04, 1.54 | 1.04, 1.54, 2.54 |

The further copies probably come from the devices that connect before any device that they remember. The result depends on timing, so the tests assert only the hold itself.
