# A retired phone took the only copy of a photo with it

**Found by:** an independent check of recorded histories at fc745e9, by a model that wrote none of the code.

**Symptom:** After a phone was replaced, the photos that a former member had handed over to it were unavailable.

**Cause:** A retired device handed nothing over.

**Fix:** It hands over its messages and files, also to its user's other devices.

**Test:** `retired_device_delivers_its_messages_and_the_files_that_it_keeps`.
