# A refused upload deleted an equal earlier one

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** On a full disk, repeating an upload of release 0.3.0 got 507 and deleted the confirmed file. A regression of 5888c2a.

**Cause:** A file without an upload record and without a reference counted as new, but 0.3.0 recorded no uploads.

**Fix:** The upload notes whether the user's files lacked an equal one, and removes only such a file.

**Test:** `tests/reproductions/fixed/refused_upload_deletes_earlier_upload.py`.
