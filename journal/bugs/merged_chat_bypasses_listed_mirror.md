# A merged direct chat bypassed its listed mirror

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** only one group of the conversation had the mirror, so messages to the other needed both users online.

**Cause:** views merged the mirrors, and writes did not.

**Fix:** a write first gives its group the mirrors of the other groups in use, except those that it has removed before.
That caused `stale_write_restores_removed_mirror_of_merged_chat`.

**Test:** `message_to_a_twin_without_a_mirror_reaches_the_listed_one`.
