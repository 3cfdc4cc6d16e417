# A file stayed marked after the restore of a keeper behind a forwarder

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** `stored_elsewhere` stayed set after the only keeper, two hops away, was restored to before its follow.

**Cause:** The inventory query went only toward the author's subscribers.

**Fix:** An unanswered query is repeated as a broadcast. So that this names no user, a reader now recognizes its tag without the
author's id. Cost: broadcasts at doubling intervals, of up to 64 comparisons, while the only keeper is offline.

**Test:** `tests/reproductions/fixed/restored_reader_behind_forwarder_keeps_file_mark.py`.
