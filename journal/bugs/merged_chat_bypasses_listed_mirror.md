# A merged direct chat bypassed its listed mirror

**Status:** open. Two attempts were undone.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** only one group of the conversation had the mirror, so messages to the other needed both users online.

**Cause:** views merged the mirrors, and writes did not.

**Fix:** in the first attempt, a write first gave its group the mirrors of the other groups in use, except those that it has removed before.
That caused `stale_write_restores_removed_mirror_of_merged_chat` and, once narrowed, `leaver_restores_removed_mirror_of_merged_chat`.
A removed mirror that returns is worse.

The second wrote each message to the conversation's group with the most mirrors. The writer cannot know that the partner still reads that one:
see [twin_chat_redirects_messages_from_tablet](twin_chat_redirects_messages_from_tablet.md) and [twin_chat_redirects_message_to_deleted_chat](twin_chat_redirects_message_to_deleted_chat.md).

Choosing the chat's mirrors again applies them to each of its groups.

**Test:** `message_to_a_twin_without_a_mirror_reaches_the_listed_one`, which is expected to fail.
