# A rebuild zeroed the payloads of a running backup

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** A slow backup reported success, and most posts in it were zeros. A regression of b488242.

**Cause:** The snapshot kept reading the database that a rebuild had moved to `damaged-N`, where the recovered payloads are
overwritten.

**Fix:** A rebuild cancels a snapshot that has yet to read the database. Cost: that backup fails and must be repeated.

**Test:** `tests/reproductions/fixed/redaction_zeroes_running_backup.py`.
