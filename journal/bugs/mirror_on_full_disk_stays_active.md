# A mirror on a full disk stayed active

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** a mirror whose disk was full stored no message, and its members saw `active` throughout.

**Cause:** its answers to audits derived `is_full` from the quotas only.

**Fix:** they also report it while the engine refuses replicated data.

**Test:** `tests/reproductions/fixed/mirror_on_full_disk_stays_active.py`.
