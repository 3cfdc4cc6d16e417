# The merge of two direct chats hid a draft

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** When both users wrote first, one of them lost the unsent text and files once the chat was listed under the other group.

**Cause:** A draft was saved under the listed `group_id`, which changes when the groups of a direct chat merge.

**Fix:** The draft of a direct chat is saved under the other user's id, and deleted with the chat. A draft that an earlier release saved under the group id is still shown. After a rollback, 0.3.0 does not show the new drafts of direct chats, but keeps them.

**Test:** `drafts.spec.js`: "a draft outlives the merge of two direct chats, and is deleted with the chat".
