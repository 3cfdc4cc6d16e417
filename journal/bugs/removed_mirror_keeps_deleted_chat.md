# A removed mirror kept the ciphertext of a deleted chat

**Status:** fixed.

**Found by:** an independent check of groups, as a lead without a script, by a model that wrote none of the code.

**Symptom:** an offline device removed the mirror of a direct chat that the user's other device deleted. The mirror kept the messages for ever.

**Cause:** it held every departure, but knew its own removal only from a notice. It waited for a receiver, and a leaver's `GroupEmpty` does not count.

**Fix:** a removed mirror whose roster has no member deletes the group, under the rule for any other mirror.

**Test:** `mirror_that_an_offline_device_removed_from_a_deleted_chat_erases_it`.
