# A leaver's bundle lacked the key of its last messages

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** An admin excluded a member, wrote, left and exported, all offline. The importing member could not read the message.

**Cause:** Epoch keys were sealed only under a current key, and a leaver has none.

**Fix:** A leaver seals them under the key that it draws for the export, which goes only to the devices on its roster.

**Test:** `tests/reproductions/fixed/leaver_bundle_omits_message_key.py`.
