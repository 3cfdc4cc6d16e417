# An unblock left two devices with different unread counts

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After a block, a read mark and an unblock, one device had 0 unread messages and the other 3.

**Cause:** The marking device's read position covered the messages from before the block, but the shared marks omitted a blocked
or hidden author.

**Fix:** The marks cover every message that was once shown. Those that arrived during the block stay unread on all devices.

**Test:** `tests/reproductions/fixed/unblock_splits_unread_counts.py`.
