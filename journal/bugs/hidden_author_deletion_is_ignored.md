# A hidden author's deletion was ignored

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** Members and the mirror kept a photo that its author had deleted.

**Cause:** Hiding sets a visible limit of 0, which suspended every tombstone of the log.

**Fix:** Only the tombstones of a barred device stay suspended.

**Test:** `deletion_by_a_hidden_author_erases_its_file`.
