# A leaver restored the removed mirror of a merged chat

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at 9f83b5f3, by a model that wrote none of the code.

**Symptom:** A partner wrote offline and left. The mirror that the other user had removed was active again for good. A regression of ad2be38.

**Cause:** A write copied the mirrors of the chat's other groups, and only the writer removed a stale copy, while it was an admin.

**Fix:** A write no longer copies mirrors, which reopens [merged_chat_bypasses_listed_mirror](merged_chat_bypasses_listed_mirror.md).

**Test:** `tests/reproductions/fixed/leaver_restores_removed_mirror_of_merged_chat.py`.
