# Concurrent joins with few sources

## Problem

Twenty users join a 500-member group during the rejoin of `valley-rejoin-1k.toml`. With seed 2 they missed the 10 s target, because
only three phones in the valley hold that group. With seed 1, about 170 do. Earlier work is in [link.md](link.md#joins-during-a-rejoin).

A temporary trace of the relays' pairings showed two causes. The second had been guessed; the first was the larger.

| Stage | Cause | Effect |
|---|---|---|
| Admission | A joining user's other devices subscribe to the control channel without urgency. They looked like idle, unmerged members and became sources. Retries rotated through all ports with a doubling backoff. | Up to five failures and 16.2 s |
| History | Each phone served four joiners at once, while the joiners' own uplinks were idle. | 7 to 15 s for a 280 kB copy, which needs 2.3 s of a phone's link |

## Attempts

Each row is one run with seed 2, with the trace on, on a 32-core VM shared with builds and tests. Each includes the rows above it.
Join times are the p99, which is the slowest of 20. The last column is `joiners_pass_the_history_on_to_each_other`: ten joiners and one
source in simulated time. Only the final version was committed.

| Change | Admission | First message | All announcements | Test |
|---|--:|--:|--:|--:|
| None (4c7759a) | 16.2 s | 17.5 s | 20.2 s | 18.5 s |
| Prefer sources that are known to hold data, also on retries. One joiner per source. A joiner becomes a source after 32 KiB. | 3.3 s | 5.8 s | 17.1 s | 12.7 s |
| Circuits advertise later backlog. A joiner's LAN neighbours are sources too. Completeness is inferred from digests and sources. Joiners are served in order. | 3.0 s | 4.8 s | 9.9 s | 10.8 s |
| The response itself continues with later backlog. A joiner becomes a source after 64 KiB. | 3.4 s | 7.6 s | 10.1 s | |
| A joiner is a source only while its copy arrives, and a repair that changed nothing does not complete it. | 3.2 s | 4.9 s | 7.9 s | 10.0 s |

The first change assumed that a circuit follows its source. It sent only what the source held at the pull, about 70 kB. The relay
then took the target for complete, and at one point an empty joiner's digest became the reference.

With advertisements, each further pull paused the transfer for about 1.1 s, and such a pause could end the next circuit of the chain. At
that version the test took 11.8 s without advertisements, and 13.2 s if only complete joiners served.

In the 10.1 s run, 19 joins took at most 8.5 s. The last user's devices had received only announcements during a deferral. They counted as
holding part of the history, and such ports then waited for a complete source.

| Not built | Reason |
|---|---|
| Sources in other valleys | A relay cannot ask its parent for a member with any digest, and a 64 KiB window is slow over several backhaul hops. |
| LAN claims among different users' joiners | A joiner that is admitted after a claim has not seen it, and admissions are spread over seconds. |

## Result

One full run each, without violations. Seed 3 was not used for debugging.

| Shape | Seed | Joins | Catch-up p99 | x floor |
|---|--:|--:|--:|--:|
| Full | 1 | 3.5 s, 5.9 s | 84.0 s | 0.34 |
| Full | 2 | 4.9 s, 7.9 s | 95.6 s | 0.29 |
| Full | 3 | 4.6 s, 8.3 s | 91.1 s | 0.34 |
| No LAN | 1 | 3.5 s, 6.7 s | 366.2 s | 1.47 |

The 14 to 16 s without LAN links did not reproduce: 4c7759a already took 3.8 s and 6.5 s. They were measured at 4510184, which has 3d2bf4d
but not its correction, 45cdb61. With only that reverted, 4c7759a took 3.9 s and 13.8 s, so 627ebe9 was not the cause.

## Open

- Seed 2 was not run without LAN links. A joiner then adds one source instead of three, so the chains are longer.
- In the 9.9 s run, two devices of one user sometimes fetched the same history. A claim that is renewed before a neighbour has applied
  the previous release appears to be lost.

## Joiners that meet joiners

A trace of three joins during a mirrored rejoin of 300 devices showed that the first control session of two of four devices was with another joiner, and ended in a refusal. One of them was admitted after 6.3 s.
A forwarder knows only digests, and a joiner's own devices subscribe at the same time.

| Option | Outcome |
|---|---|
| The user's other devices declare the channel late | Not built. Other users who join at once would still be partners. |
| A bit of the digest marks a joiner | Not built. A forwarder reports its head, which may be a joiner's although it has a member. |
| **The unused fourth value of a report's format says that all subscribers are applicants** | Chosen. It costs no byte, and a forwarder combines it like the format. |

The flag alone changed nothing in the simulated test. The relay paired the applicants before it had declared the channel to its parent, so it now waits up to 2 s for that.
Eight users with three devices each, and the only member behind the parent, then took 0.9 s and 24 sessions instead of 2.6 s and 116. The other three seeds took 0.9 s either way.
A join's claim already needed no credit. The effect at 8,000 devices was not measured.

## Waits during a mass return

One trace of `valley-300-real` without mirrors, on a saturated host. The slowest of three joins took 19.4 s. The other two got the history from a member on their LAN.

| Stage | Time | Change |
|---|--:|---|
| Admission | 3.4 s | |
| The claim crosses a LAN of about 110 phones and is granted. The other joins waited 1.4 and 2.5 s. | 2.8 s | Not kept: fetching without waiting for the answer. The slowest join took 13.3 s instead of 13.9 s, and repeats rose from 0.25 to 1.59 MB of 29, probably because the LAN delivered the same history. One run each. |
| Summary, request and first chunk | 1.8 s | |
| 296 kB arrive, for 6 s at about 10 kB/s and then at 40 to 70 kB/s | 11.5 s | None. The trace does not show whether the source or the relay was slow. |

Two further waits were found by reading, and reproduced in the router's tests. Neither was seen in a trace.

| Wait | Change | Test |
|---|---|---|
| While 16 fills arrive, a stalled source of a joiner's fill had 16 s like any other. | It has 4 s. | `a_joiner_leaves_a_stalled_source_while_other_fills_keep_the_relay_busy` |
| A channel with 64 bases held 64 fills until their ports had credit, and a joiner got none meanwhile. | Four more are reserved for joins. | `a_joiner_does_not_wait_for_the_held_fills_of_other_bases` |
