# Group messages ended the subscription to a contact

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After 2 MiB of messages by an unfollowed user in a shared group, that user's replies and likes of the same day never arrived.

**Cause:** A contact was charged for the growth of all its logs, while its hints depend on the size of the public ones.

**Fix:** Only the public logs are charged. Measuring them reads the length of each of the contact's entries at each change.

**Test:** `tests/reproductions/fixed/group_messages_unsubscribe_contact.py`.
