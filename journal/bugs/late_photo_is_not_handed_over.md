# The photo of a late message was never handed over

**Found by:** an independent check of recorded histories at fc745e9, by a model that wrote none of the code.

**Symptom:** All members showed an excluded author's message, and nobody could get its photo.

**Cause:** The handover was complete for good before the witness that made the message visible arrived.

**Fix:** A receipt says whether late entries were declined. The sender then offers again at each removal check, so the photo may
follow the witness by as long as the exclusion is old. Deleting the chat always needs new receipts.

**Test:** `excluded_author_delivers_its_photo_after_a_later_witness`.
