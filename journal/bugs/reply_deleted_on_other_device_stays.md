# A reply that another device deleted stayed

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A stranger deleted a reply on a second device, and it stayed with a recipient that had gained 256 newer contacts.

**Cause:** The deletion's hint equalled the reply's, and a query for deletions covers only the logs that the device knows.

**Fix:** [The author of a hint in the inbox stays subscribed](second_reply_of_older_contact_never_arrives.md). Left: a reader of the thread, who gets no hint, still depends on the query.

**Test:** `tests/reproductions/fixed/reply_deleted_on_other_device_stays.py`.
