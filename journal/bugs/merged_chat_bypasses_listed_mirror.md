# A merged direct chat bypassed its listed mirror

**Status:** fixed, at the third attempt.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** only one group of the conversation had the mirror, so messages to the other needed both users online.

**Cause:** views merged the mirrors, and writes did not.

**Fix:** in the first attempt, a write first gave its group the mirrors of the other groups in use, except those that it has removed before.
That caused `stale_write_restores_removed_mirror_of_merged_chat` and, once narrowed, `leaver_restores_removed_mirror_of_merged_chat`.
A removed mirror that returns is worse.

The second wrote each message to the conversation's group with the most mirrors. The writer cannot know that the partner still reads that one:
see [twin_chat_redirects_messages_from_tablet](twin_chat_redirects_messages_from_tablet.md) and [twin_chat_redirects_message_to_deleted_chat](twin_chat_redirects_message_to_deleted_chat.md).

The third copies mirrors again, but makes a copy recognizable from the roster alone: it is the first admission of a mirror, added by the user who did
not found that group. Either user removes a copy whose mirror was excluded from another group, so the removal no longer depends on the copier.
The copy is made when the groups merge, so later removals cover both groups anyway. Cost: until a device has seen both the copy and the
removal, the mirror can receive that group's ciphertext, as with any stale member.

**Test:** `message_to_a_twin_without_a_mirror_reaches_the_listed_one` and `mirror_that_is_copied_during_its_removal_is_removed_by_either_user`.
