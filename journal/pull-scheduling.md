# Scheduling pulls without shared permits

## Problem

Pulls were ordered by a 32-bit key with five meanings, and bounded by four counts and two permit pools ([refill.md](refill.md)). Stalled devices
held permits for 3 s each, so enough of them set the rate of everybody else. Backlog waited for advertisement intervals of 0.5 to 5 s, also on an idle relay.

## Options

| Option | Outcome |
|---|---|
| One pool whose permits progress renews | Not built. Whatever is held can be held by stallers for one timeout. |
| A window in bytes per session; devices that are delivering share 4 MiB, and any other has 16 KiB | Chosen. Nothing is shared with a peer that does not deliver. An honest device uploads 120 topics within 25 s beside 3, 30 or 300 others that stall, crawl or flood, in simulated time. |
| Three classes in the scheduler, in the order of advertisement | Chosen. The tier for topics with 16 followers is gone; no run had shown its gain. |
| A different order of blocks on each link between relays | Dropped. The lock makes each link take the next free topic. |
| Advertisements clocked by acknowledgements | Not built. A stalled pull withholds the acknowledgement. |
| One token bucket for a node's advertisements | Chosen. Backlog crosses idle relays in an advertisement, a pull and a response per hop. |

An empty relay now has up to 16 KiB requested from each of its devices at once, where it had 256 pulls in all. The refill of a relay with thousands of
devices was not measured again.

## Results

`short-outage` with 150 devices and public entries only, one run each on a saturated machine: p99 2.0 s before and 1.8 s after, with a bound of 0.9 s.
With groups it was 2.2 s and 2.3 s for public topics, with a bound of 1.8 s. The intervals were therefore not what made this scenario slow; its 8 s were the groups'.
