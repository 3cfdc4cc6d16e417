# A full disk prevents the export of a bundle

**Status:** fixed.

**Found by:** an independent check of the operator's tools and storage at 5727263, by a model that wrote none of the code.

**Symptom:** `bundle export` to another disk failed with 507.

**Cause:** the export saved its cursor for a later `--after` in the same call.

**Fix:** the cursor is saved separately, and a full disk only loses it. `--after` with that bundle fails and names this cause.

**Test:** `tests/reproductions/fixed/full_disk_prevents_bundle_export.py`.
