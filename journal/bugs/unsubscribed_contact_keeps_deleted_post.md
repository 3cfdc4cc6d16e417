# An unsubscribed contact's deleted post stayed

**Found by:** an independent check of open leads at fc745e9, by a model that wrote none of the code.

**Symptom:** A reader kept a deleted post of a contact that had used up its allowance.

**Cause:** The logs of an unsubscribed contact stay, and nothing told the reader of a deletion.

**Fix:** The device asks its relay for the deletion proofs of such contacts. Deleting their logs instead would remove replies that
were shown. Cost: a device that has any sends one query of up to 16 contacts every 10 minutes. A deletion in a log that the reader
has never seen cannot be verified, and still waits for the next hint.

**Test:** `deletion_reaches_a_contact_that_is_not_subscribed`.
