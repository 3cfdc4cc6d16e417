# A mirror replayed a backlog to an excluded member

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups and delivery at e8fef87, by a model that wrote none of the code.

**Symptom:** An excluded member got 200 messages from before its exclusion from a mirror that knew of it. A regression of e8fef87.

**Cause:** A sleeping member kept the old epoch's channel alive on the mirror, which retained its last backlog for 20 s and sent it to any port under repair.

**Fix:** A node that has left a channel retains nothing in it.

**Test:** `tests/reproductions/fixed/mirror_replays_backlog_to_excluded_member.py`.
