# A direct chat moved a message to a group that the partner had deleted

**Status:** fixed.

**Found by:** an independent check of the fixes to groups, by a model that wrote none of the code.

**Symptom:** Both users started the chat. The partner deleted its mirrored one offline and accepted the other. A message to the accepted id never arrived. A regression of 8401280f.

**Cause:** The writer moved the message to the mirrored group, of whose deletion it had not heard.

**Fix:** Messages no longer move, which reopens [merged_chat_bypasses_listed_mirror](merged_chat_bypasses_listed_mirror.md).

**Test:** `tests/reproductions/fixed/twin_chat_redirects_message_to_deleted_chat.py`.
