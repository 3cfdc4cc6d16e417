# Deleted replies before the newest 64 excerpts stayed

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to the store and the clients at c37bc0e, by a model that wrote none of the code.

**Symptom:** Of 70 replies by a stranger with a long log, the first ones stayed after their deletion.

**Cause:** A query named only the newest 64 excerpts.

**Fix:** Further queries name the other excerpts. At first adjacent excerpts shared a range, which [delayed deletions](merged_excerpt_ranges_delay_reply_deletion.md).

**Test:** `tests/reproductions/fixed/deletion_skips_replies_before_64_excerpts.py`.
