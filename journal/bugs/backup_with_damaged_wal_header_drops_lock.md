# A backup released SQLite's lock on the database

**Status:** fixed.

**Symptom:** If the header of the write-ahead log was damaged during a backup, other SQLite programs could open the store until the next start.

**Cause:** The reader of the log then opened the database for its page size. Closing any descriptor of a file releases the process's POSIX locks on it.

**Fix:** The two callers that run beside an open connection, a backup and the removal of a failed commit, pass the page size.

**Test:** `tests/reproductions/fixed/backup_with_damaged_wal_header_drops_lock.py`.
