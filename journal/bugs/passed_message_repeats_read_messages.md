# A passed message repeated messages that were read

**Status:** fixed.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** After hiding and showing a message, then blocking and unblocking its author, the only client got two messages twice. A regression of b9771a2.

**Cause:** Passing a delayed entry made all of its successors count as unread, although they had earlier positions.

**Fix:** Such an entry is recorded alone.

**Test:** `tests/reproductions/fixed/passed_message_repeats_read_messages.py`.
