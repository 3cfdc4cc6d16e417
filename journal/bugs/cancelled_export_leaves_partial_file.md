# A cancelled export left a partial file

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** After `export_archive` or `export_bundle` was cancelled in the bindings, a partial file stayed, and the retry failed with "File exists".

**Cause:** Nothing deleted the file on a cancellation or an error.

**Fix:** Both write through a guard that deletes the file unless it is complete.

**Test:** `tests/reproductions/fixed/cancelled_export_leaves_partial_file.py`.
