# Slow links kept a relay with an upload limit from granting credit

**Status:** fixed.

**Found by:** the simulation, in `--faults crowd` with the seeds 55, 78 and 87, and in seed 91000050. Each has a relay limited to 125 kB/s and peers that crawl.

**Symptom:** Honest devices waited over 30 s for credit for 400 bytes, and their messages missed 60 s. The relay counted as congested throughout, which also lengthens its repairs.

**Cause:** Bytes in flight leave the load after 1.5 s only while probes show that the uplink has no queue. Probes began at half of the steered window, 256 KiB,
but the load counts against the window of the limit, 61 KiB. The crawlers' 80 to 170 kB lay between the two, so they never expired.

**Fix:** Probes begin at half of the smaller window.

| Seed | Convergence before | After |
|--:|--:|--:|
| 55 | over 60 s | 18 s |
| 78 | over 60 s | 21 s |
| 87 | over 60 s | 11 s |
| 91000050 | over 60 s | 11 s |

The first guess was the open [bug with stalling members](stalling_members_delay_repair.md). The trace had almost no repairs, and a request that was never granted.
No scenario was measured with this change.

**Test:** `bytes_in_flight_on_slow_links_leave_the_load_of_a_limited_uplink` in `crates/shardfeed-sync/src/link/tests/shared_uplink.rs`.
