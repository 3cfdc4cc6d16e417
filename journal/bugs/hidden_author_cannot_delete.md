# A hidden author could not delete a message

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** The deletion got 404, and the message returned when the author was shown again.

**Cause:** The lookup found only visible entries.

**Fix:** A deletion also searches the user's own group messages that are not shown.

**Test:** `deletion_by_a_hidden_author_erases_its_file`.
