# A paused backup filled a relay's disk

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** During a paused backup, 6,000 short posts grew the WAL to 90 MB and filled the disk. The relay stored nothing afterwards, even after a restart. A stream that never ended also blocked every later backup.

**Cause.** A snapshot suspended checkpoints without a bound. The later checkpoint had to extend the database, and did not use `store.reserve`.

**Fix.** Checkpoints continue during a backup: the unread pages that they change are first copied into memory. This costs up to 64 MiB and one more read of the WAL per checkpoint. Beyond that the WAL grows, and the backup is cancelled once it takes half of the free space. So is a backup whose deleted files fill the disk, or that reads nothing for 60 s while another waits. On a full disk, a checkpoint spends the reserve if it frees enough for a new one.

**Test.** `tests/reproductions/fixed/paused_backup_fills_relay_disk.py`, `checkpoints_during_a_backup_bound_the_wal_and_preserve_the_snapshot` and `stalled_stream_is_cancelled_for_a_later_backup`.
