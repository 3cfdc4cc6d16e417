# A follow notification missed a second device

**Found by:** an independent check of recorded histories at fc745e9, by a model that wrote none of the code.

**Symptom:** A device that was linked later never listed a follow.

**Cause:** The notice was sealed to the devices of a stale root, and unread notifications were not shared.

**Fix:** A device shares each new follow with the user's other devices.

**Test:** `follow_reaches_a_device_to_which_its_notice_was_not_sealed`.
