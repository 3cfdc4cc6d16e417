# A read-only disk stopped the node

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** With EROFS on every write, the node panicked at its first commit instead of returning 507.

**Cause.** Truncating the WAL after a failed commit had to succeed, even if no frame had been written.

**Fix.** If the truncation fails, the node reads the WAL. It stops only if that holds the whole failed commit, because "nothing was saved" would then be false.

**Test.** `tests/reproductions/fixed/read_only_disk_stops_node.py`.
