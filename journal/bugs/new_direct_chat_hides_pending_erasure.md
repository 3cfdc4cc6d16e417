# A new direct chat hid the pending erasure of a deleted one

**Status:** fixed.

**Found by** an independent test of leaving on real processes.

**Symptom.** A deleted direct chat waited for a receipt that nobody could give. After a new chat with the same user, nothing listed it, and its text and files stayed on the disk.

**Cause.** All groups of two users are one item in the list, which had `is_deleted` only if every group had.

**Fix.** The deleted groups of a conversation are an item of their own, with `is_deleted` and **Erase now**, until they are erased. It shows no message.

Erasing once a session shows that the partner has left was rejected: it covers neither a partner that has erased its copy, and so opens no session, nor one that lost its device.

**Test:** `deleted_chat_stays_listed_beside_a_new_one_until_it_is_erased`.
