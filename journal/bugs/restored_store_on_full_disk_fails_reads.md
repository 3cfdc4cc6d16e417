# A restored store on a full disk failed every read

**Status:** fixed.

**Found by:** an independent check of the operator's tools, by a model that wrote none of the code.

**Symptom:** A store that was copied or had lost its write-ahead log started on a full disk, and every read got status 507.

**Cause:** Each reload repeats the uncommitted write of the new generation. A call that wrote no further row was meant to be answered without the commit,
but the savepoint of every call flushes the store's counters, and that row counted as the call's write.

**Fix:** The comparison omits the rows that a savepoint flushes. A read still waits for the commit if the transaction has an entry or an earlier call's write.

**Test:** `tests/reproductions/fixed/restored_store_on_full_disk_fails_reads.py`. Its `--lost-wal` variant is run by hand.
