# Files that could not be listed skipped the handover

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** After an I/O error on `blobs/own` at a start, a leaver deleted the only copy of a photo.

**Cause:** The index treated an area whose listing failed as empty until the next start.

**Fix:** Each use of the index repeats a failed listing, and a handover does not start without a complete index.

**Test:** `tests/reproductions/fixed/unlisted_files_skip_handover.py`.
