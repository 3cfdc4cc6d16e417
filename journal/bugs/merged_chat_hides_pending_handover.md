# A merged direct chat hid a pending handover

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** after leaving a restarted direct chat offline, `waiting_for` was null in half of the cases, although a message was on no other device.

**Cause:** it described only the listed group of the conversation.

**Fix:** it is `delivery` if any group waits for that. A conversation in use ignores its groups that have ended.

**Test:** `left_conversation_awaits_the_delivery_of_each_group`.
