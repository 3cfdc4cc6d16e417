# A bundle import kept a replaced profile

**Status:** fixed.

**Found by:** a lead of an independent check, reproduced at 0fe6f77 by a model.

**Symptom:** A device that imported the earlier profile of another device of its user did not delete it, and passed its text on in its own bundles.

**Cause:** Only the end of a sync looked for replaced profiles.

**Fix:** The end of an import that stored entries does so too.

**Test:** `tests/reproductions/fixed/bundle_import_keeps_replaced_profile.py`.
