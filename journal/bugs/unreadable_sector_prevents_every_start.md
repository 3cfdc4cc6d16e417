# One unreadable sector prevented every start

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** With one sector of the write-ahead log, or the first of the database, returning EIO, every start failed and no command salvaged the store.

**Cause:** The check of the log and the rebuild passed the read error on. SQLite reports an unreadable header as `SQLITE_IOERR_CORRUPTFS`, which did not count as damage.

**Fix:** A log that is still unreadable after 10 s is replaced by a copy with zeros in those sectors, unless they are the majority, and the
store counts as restored. The usual checks then apply. An unreadable header starts a rebuild.

**Test:** `tests/reproductions/fixed/unreadable_sector_prevents_every_start.py` and `unreadable_header_prevents_every_start.py` beside it.
