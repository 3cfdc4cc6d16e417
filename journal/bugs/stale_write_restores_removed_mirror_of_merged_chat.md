# An offline message brought back the removed mirror of a merged direct chat

**Status:** fixed.

**Found by:** an independent check of the fixes to groups at 66e75ad, by a model that wrote none of the code.

**Symptom:** one user removed the mirror. The offline partner wrote to the conversation's other group, and the mirror stayed active for good.

**Cause:** the fix of `merged_chat_bypasses_listed_mirror` copied the mirror from a stale roster, and the removal covered only the group that had it.

**Fix:** a device records each mirror that it copies, and removes it once the group that it came from has. Until that device has seen the removal, the mirror
can receive the other group's ciphertext, as with any stale member.

That was not enough, so a write no longer copies mirrors: see [leaver_restores_removed_mirror_of_merged_chat](leaver_restores_removed_mirror_of_merged_chat.md).

**Test:** `offline_write_does_not_restore_a_mirror_that_the_partner_removed`.
