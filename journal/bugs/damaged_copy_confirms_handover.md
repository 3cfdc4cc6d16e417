# A damaged copy confirmed a handover

**Found by:** an independent check of open leads at fc745e9, by a model that wrote none of the code.

**Symptom:** A keeper with a truncated copy gave a receipt, and the leaver deleted the only intact one.

**Cause:** The receiver checked only the header.

**Fix:** It verifies every block, and replaces a damaged copy. Cost: each session reads all offered files on the receiver, so a
sender repeats one at most at 1 MiB per second.

**Test:** `damaged_copy_is_no_reason_for_a_receipt`.
