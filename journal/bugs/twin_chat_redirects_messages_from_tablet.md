# A direct chat moved messages to a group that the partner's tablet had not joined

**Status:** fixed.

**Found by:** an independent check of the fixes to groups at 577cee6d, by a model that wrote none of the code.

**Symptom:** The partner's phone started the mirrored group of the chat on a LAN, and went offline. Its connected tablet got no later message. A regression of 8401280f.

**Cause:** The fix of [merged_chat_bypasses_listed_mirror](merged_chat_bypasses_listed_mirror.md) moved a message once any device of the partner had joined that group.

**Fix:** Messages no longer move. Requiring every device of the named group in the other was
[not enough](twin_chat_redirects_message_to_deleted_chat.md).

**Test:** `tests/reproductions/fixed/twin_chat_redirects_messages_from_tablet.py`.
