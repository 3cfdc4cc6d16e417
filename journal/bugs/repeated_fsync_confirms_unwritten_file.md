# A repeated fsync confirmed a file that was not written

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** In a trace, a relay repeated a failed fsync of a file without writing it again, and then confirmed it. No loss was shown, which needs a failing block device.

**Cause:** Linux marks the pages of a failed fsync as clean.

**Fix:** After a failed fsync the file is written again from the page cache, so the retry covers all of it.

**Test:** `tests/reproductions/fixed/repeated_fsync_confirms_unwritten_file.py`.
