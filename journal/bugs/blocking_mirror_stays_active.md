# A mirror that blocked a member stayed active

**Status:** fixed.

**Found by:** an independent check of mirrors at 0fe6f77, by a model that wrote none of the code.

**Symptom:** The mirror kept none of that member's new files, and the member still saw it as `active`.

**Cause:** A member assumes that whatever a verified mirror lacks is on its way. The mirror ignores the uploads of a blocked user.

**Fix:** The mirror answers a blocked user's audit with `full` while it lacks any of the audited files. That needs no new wire value. Other members still see it as `active`.

**Test:** `tests/reproductions/fixed/blocking_mirror_stays_active.py`.
