# A damaged database filled a relay's disk

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** After a rebuild, the disk was full at 73% of the budget, and the relay neither evicted nor stored.

**Cause.** The default budget was three quarters of the whole disk, of which `damaged-N` took a part.

**Fix.** The default budget is three quarters of what `damaged-N` leaves at the start, and `doctor` names the directory. It is not deleted, because it may hold the only copy of an entry. The relay evicts earlier until the operator removes it.

**Test.** `tests/reproductions/fixed/damaged_directory_fills_relay_disk.py`.
