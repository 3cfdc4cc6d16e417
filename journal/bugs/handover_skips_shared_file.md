# A handover skipped a file that another message had too

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** Deleting the first of two messages with the same file deleted the last copy of the second's attachment.

**Cause:** The receiver skipped a durable file without keeping it for the offered entry, and the sender offered each file for one
entry only.

**Fix:** Every pair of an entry and a file is offered, and gets a charged reference.

**Test:** `file_of_two_messages_outlives_the_deletion_of_the_first`.
