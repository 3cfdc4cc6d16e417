# A merged direct chat bypassed its listed mirror

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** only one group of the conversation had the mirror, so messages to the other needed both users online.

**Cause:** views merged the mirrors, and writes did not.

**Fix:** a message goes to the group of the conversation that [all devices](twin_chat_redirects_messages_from_tablet.md) have joined and that has the most mirrors, if those include all mirrors of the
group that the call named. No roster changes, so no removed mirror can return. The entry's `group_id` may then be the chat's other id. If each group has a
mirror that the other lacks, a message reaches only those of its own group.

In an earlier attempt, a write first gave its group the mirrors of the other groups in use, except those that it has removed before.
That caused `stale_write_restores_removed_mirror_of_merged_chat` and, once narrowed, `leaver_restores_removed_mirror_of_merged_chat`.
A removed mirror that returns is worse.

**Test:** `message_to_a_twin_without_a_mirror_reaches_the_listed_one` and `file_for_a_twin_without_a_mirror_reaches_the_listed_one`;
`message_of_a_stale_device_reaches_a_partner_that_restarted_the_chat_without_a_mirror` guards a neighbouring sequence.
