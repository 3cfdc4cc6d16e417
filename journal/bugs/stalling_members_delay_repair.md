# Stalling members delay a repair beyond 60 s

**Status:** fixed for members that leave a circuit unanswered. Dozens that answer and store nothing remain a known issue.

**Found by:** an independent check of the documented shortfalls at fc745e9, by a model that wrote none of the code.

**Symptom:** Two honest members on different relays do not converge in 60 s, beside members that answer handshakes and send nothing. With 48 of them that happened in 1 of
24 seeds, which had not converged after 300 s either; with 96 in 6 of 24. While the relays are congested, 3 suffice in 9 of 24 seeds.

**Cause:** If the stalling members copy the digests of the honest ones, only one of the n × m pairs of ports helps, and a forwarder cannot tell which end of a circuit failed.
After one pass a repair tries one pair per 40 s, and does not see a new port behind another relay. Under congestion each round lasts 24 s, and the first three try six partners.

**Fix:** A forwarder can tell which end failed after all: the one whose record is due. It counts such circuits per port, and persistent rounds get further circuits between the
ports with the lowest counts. The ordinary rounds are unchanged, so a false count starves nobody, and nothing is added in a channel without stalls. In a circuit between two stalling members only
the one that answers the handshake is counted. The best near port therefore meets every far subscriber if most near ports have stalled.
All 24 seeds pass with 48 members, with 96, and with 48 under congestion. A member that completes its sessions and reports a false digest is not counted, so the n × m search remains for those: beside 96 of them, seed 3 is the first that fails
(`members_of_two_relays_converge_beside_96_that_store_nothing`, an expected failure).

These attempts failed earlier:

| Attempt | Result |
|---|---|
| Repeat the pass at full width while stalls are frequent and a port is a forwarder | The same times in six seeds with 48 members, of which one still failed. |
| Pair the newest ports on both sides in every round | All 24 seeds with 48 members pass. With one stalling member per relay that connects after the honest ones, 2 of 6 fail, against 1 of 6 without the change. |
| Under congestion, end a round after 4 s if its link has no queue and is not sending | Of 24 seeds, 0 fail with 3 members, 4 with 12 (19 before) and 7 with 48 (20 before). A relay whose input is queued sees the same, which is the case that [the longer timeouts](../saturation.md#valley-storm) are for. |
| Give three of four circuits to the ports that have sent a record beyond a handshake | Of 24 seeds, 0 fail with 48 members (3 without the change) and 0 with 96 (16). If each stalling member first sends one empty message, 2 and 14 fail. Under congestion, 4 still fail with 3 members. It would also concentrate the circuits of a mass return on few ports. |

[Fills](../labelled-chunks.md) did not change this: of 24 seeds, 4 fail with 48 members and 18 with 96, and under congestion 2 with 3 members, 20 with 12 and 22 with 48.
A fill has one source at a time, and a port under repair gets none.

One member of 8 groups was enough while the only source of a fill had no time limit: it kept 16 fills open with one chunk a second, and two honest members had not
converged after 600 s. That exemption now needs a congested relay, or no other subscribers that may differ (`members_converge_beside_a_source_that_never_ends_the_fills_of_8_groups`).
The effect on `valley-storm-400` was not measured. Under congestion the attack still worked. Cancelling the fill there would repair every port of an honest, queued source, so the fill
stays open, and after 32 s its ports get one circuit each to the other waiting subscribers.

Not tried: during a persistent repair, asking every port for a summary and then for the fill, which takes n + m requests. Members that answer with an empty fill would defeat it.

**Test:** `router::tests::stalling_members`. Without the fix, the tests with 48 and 96 members, with 48 under congestion, and of the endless fills under congestion fail.
Two of them keep only the first 4 and 8 seeds, which include a failing one.
