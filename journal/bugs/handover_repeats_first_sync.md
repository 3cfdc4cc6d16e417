# A handover repeats a new device's first sync

**Status:** fixed.

**Found by** the simulation, seed 11001570.

**Symptom.** A recovered device behind a link of 32 kB/s lacked part of a history of 790 kB after 60 s.

**Cause.** An excluded member chose the empty device as a receiver and uploaded the whole history, while the device pulled the same
entries from the members over the same link. A handover requests its gaps once, so it does not skip what has arrived since.

**Fix.** A member that has not synced, and has accepted a member or mirror in a control session, sends no `Ready` until its first sync, for at most 30 s per start.
The sender can use that other node meanwhile. Without such a node the handover starts at once, because the sender may hold the only copy.
A handover that starts before that session still runs beside the sync.

Starting the timeout at the peer's `Hello` left 1 of 12 seeds failing, against 4 without it: a joining device learns that peer's standing only from its operations.

**Test.** The lab's script `handover_repeats_first_sync.ron`.
