# A device's own bundle marks its entries as stored elsewhere

**Status:** fixed.

**Found by:** an independent check of the operator's tools and storage at 5727263, by a model that wrote none of the code.

**Symptom:** a device that never had a peer was restored and imported its own bundle. The imported entries had `stored_elsewhere`.

**Cause:** an own entry has the mark unless its position is in the unconfirmed range, and only local writes extended that range.

**Fix:** an import that brings entries of the own user extends the range and requests a receipt. That includes the entries of the user's other
devices, because the bundle of a lost phone proves no copy either.

**Test:** `tests/reproductions/fixed/own_bundle_marks_unsent_entries_as_stored.py`.
