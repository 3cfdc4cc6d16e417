# The link layer and the engine step

## Durability by construction

P1 asks for an fsync before a reply, before an entry is sent or shown, and before a peer is told
that it is stored. Enforcing that at each of those places needs a "durable up to" watermark in the
session, the router and every query. Instead the whole node is one state machine whose step commits
before it releases any output. The cost is that a node's storage work runs on one core and that a
query waits for the step in progress. The alternative, a store thread with watermarks, was not built.

## Why the link has its own acknowledgements

Priorities are useless once bytes sit in a socket buffer. By calculation, 4,000 devices with only
16 KiB each in flight on a 50 Mbit/s uplink are a 10 s queue, against a 24 s dead-link timeout and a
1.5 s target for live delivery. So the receiver acknowledges records, each link has a window, and
bulk bytes on all links share one more window. A batch is read from the store only when its link has
a turn, so the backlog costs the relay no memory.

Two rules for the shared window were considered:

| Rule | Result |
|---|---|
| Minimum + delivery rate x target delay, as for one link | Rejected on paper. If the access links are the slow part, every byte is in flight for longer than the target, the window collapses to its minimum, and 4,000 phones at 64 kbit/s would get 8 links' worth. |
| Steer by the queueing delay of 1 KiB probes on otherwise idle links | Built. A slow access link hardly delays a probe; a congested uplink delays all of them. |

## Pinning on first use

Two requirements conflict: a peer's key is pinned on first use, and a wiped relay, which has a new
key, must refill when members dial it. Refusing the new key would need action on every phone.
Accepting it silently would make the pin meaningless. A changed key is therefore served as the
stranger that it is, without the trust of a pinned relay, and is flagged in the peer list.
`KEY@host:port`, the form that a relay prints for members, is strict.
