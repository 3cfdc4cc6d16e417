# A direct chat moved messages to a group that the partner's tablet had not joined

**Status:** fixed.

**Found by:** an independent check of the fixes to groups at 577cee6d, by a model that wrote none of the code.

**Symptom:** The partner's phone started the mirrored group of the chat on a LAN, and went offline. Its connected tablet got no later message. A regression of 8401280f.

**Cause:** The fix of [merged_chat_bypasses_listed_mirror](merged_chat_bypasses_listed_mirror.md) moved a message once any device of the partner had joined that group.

**Fix:** A message moves only if every device with a log in the named group has one in the other. Until then it bypasses the mirror, as before. A device
that joins the named group later gets the moved messages once it has heard of the other group from its user's settings.

**Test:** `tests/reproductions/fixed/twin_chat_redirects_messages_from_tablet.py`.
