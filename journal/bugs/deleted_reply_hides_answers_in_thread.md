# A deleted reply hid its answers

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A thread lost the answers to a reply that was deleted.

**Cause:** Only the erased payload named the parent.

**Fix:** Deleting a reply appends an annotation with both ids, which also serves devices that never held the payload. It reveals
what the deleted entry replied to. Replies that an earlier release deleted have none.

**Test:** `answers_to_a_deleted_reply_stay_in_the_thread`.
