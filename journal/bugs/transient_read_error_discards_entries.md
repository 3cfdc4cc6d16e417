# A temporary read error discarded intact entries

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After one read in 200 failed with EIO for three seconds, 59 of 60 posts were gone.

**Cause.** SQLite reports EIO as corruption, which starts a rebuild. The salvage took its own failed reads for permanent damage.

**Fix.** A read is tried three times. If pages stay unreadable, they are read again after 10 s; if any then succeeds, or most of the file failed, the rebuild fails and the next start repeats it. An EIO still starts a rebuild, because SQLite does not tell it from damage.

**Test.** `tests/reproductions/fixed/transient_read_error_discards_entries.py`.
