# Envelopes that an inbox evicts

## Problem

300 users entered a group link while its admin was offline. The inbox kept 256 requests, and 44 users waited for ever. A sender dropped an
envelope at the relay's receipt. Refusals, follow notices and the hints of replies were lost in the same way, and an invitation after its eighth eviction.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| A larger inbox | Moves the limit, and every sender without a relay downloads the whole inbox |
| A requester replicates the inbox, as an inviter does | 300 requesters download 256 envelopes each, and evict each other without pause |
| The relay reports evictions | It does not know the senders, nor whether the owner has read the envelope |
| The sender repeats the same bytes | Chosen. An inbox ignores an envelope that it holds, so no message changes. |

## Design

What expects an answer is repeated until it has one: on each new link to a relay, and at intervals that double from 30 s to 30 minutes. In
`requests_that_the_inbox_evicted_reach_the_admin`, the admin lists 300 requests instead of 256 once each requester has been online for 3 s.

Nothing tells the sender of another notice whether it was read. It is repeated after 1, 4 and 16 days, never in the first 30 s of a link or while the relay is congested. This recovers from a
burst. It does not raise the capacity: an owner who gets over 256 notices during every absence still misses some.

A group keeps 1,000 open requests. One that found no slot may still be in the inbox, where a repetition changes nothing, so the admin reads the inbox again once a slot is free.

A repetition needs its sender online, so [an invitation between two floods](bugs/flood_over_many_links_evicts_invitation.md) still waits for that.
