# An accepted invitation was not listed

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** After a deleted chat, the group answered 404 until a member was reached.

**Cause.** The deletion flag was cleared only on a device with an epoch key.

**Fix.** It is cleared whenever the membership has not ended.

**Test.** `accepted_invitation_to_a_deleted_chat_is_listed` in `crates/shardfeed-node/tests/node/groups/pending_invitations.rs`.
