# The upgrade backup filled a relay's disk

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** The disk was full at 75% of the budget, and the relay stored nothing until the backup expired.

**Cause.** The backup's hard links kept evicted files allocated, and no budget counts them or its database.

**Fix.** When the disk fills, the backup gives up the files that the store has evicted. If there are none and its database leaves the budget no room, it is deleted. Counting it against the budget was rejected, because an upgrade would then evict members' data for a redundant copy.

**Test.** `tests/reproductions/fixed/upgrade_backup_fills_relay_disk.py`.
