# A merged chat lost a file that was uploaded under its other id

**Found by:** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom:** The photo was neither mirrored nor handed over, and the leaver deleted it.

**Cause:** It was opened under the message's group, where it does not verify, and deleted with the group of its upload.

**Fix:** An attachment is opened under whichever group of the conversation it belongs to, and stays while a message of the
conversation names it.

**Test:** `leaver_delivers_a_file_that_was_uploaded_to_the_other_group_of_a_direct_chat`.
