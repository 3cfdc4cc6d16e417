# The two users of a direct chat listed different mirrors

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code, as a lead.

**Symptom:** a user declined a direct chat and then started another. The first inviter listed the mirror of the declined group, which got no new message.

**Cause:** views merged every group that this user was in, and the one that was asked for, also if either user had left it.

**Fix:** if both users are in some group of the conversation, views omit the others. The omitted mirror keeps the earlier group. The user's list of mirrors
still counts it, and setting the chat's mirrors removes it.

**Test:** `both_users_list_the_mirrors_in_use_after_a_decline`.
