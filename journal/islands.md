# Keeping strangers from between pinned relays

## Problem

Nothing verifies a root id. A stranger linked to two relays, or to one phone of each, could offer id 0, become the parent of both and drop
their group traffic. It could answer probes too. That broke P4 on a path of honest, configured relays.

Refusing routes from unpinned nodes is no answer, because P4 also requires that two sets of relays sync through a phone.

## Options

| Option | Result |
|---|---|
| Give every unpinned parent a bridge's cost | Not built. The stranger chooses the cost of its offers and can make two bridges equal. |
| Round the cost up where a route enters the pinned relays, so that one bridge always wins | Not built. A sequence number per relay or a depth of 63 still splits them, and offers that alternate keep every relay declaring its channels. |
| A second router for pinned links only | Not built. Every table and most repairs would exist twice. |
| Never move the pinned relays' root, and give it a virtual link through the bridge | Not built. The link would run inside one circuit, without priorities, and file routes could not use it. |
| A tree of pinned links whose edges are fixed, with one grant for a parent outside | Chosen (0fe24b3). |

A stranger can now only reverse the edges between the island's root and its exit, at a limited rate. The cost is 14 bytes per connection
to a relay and about 1 s before a bridge is used. In `shardfeed-lab simulate`, convergence after healing had a p99 of 19 s and a maximum of
20 s before (200 seeds), and 17 s and 21 s after (600 seeds).

## The tree was not enough

As the island's only parent, a stranger could still open ten circuits a second and never answer. Each one occupied a port and then counted as
that port's failure, so honest members never got a turn. Such circuits now hold no port at any node below. The test for this fails without
that rule, and all four tests in `router/tests/islands.rs` fail when island routes are ignored.

## Left

A stranger with the lowest id still attracts the single exit of every island that it touches, so it can separate islands that an honest phone
connects. A relay that pins another without being pinned in return joins that island only if its own id is the greater.
