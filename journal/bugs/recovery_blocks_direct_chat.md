# A recovery blocked a direct chat

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A recovery lost a direct chat before the partner had accepted it. Both users stayed `joining` for good.

**Cause.** Nobody held the operations, and only a recovered primary restarted groups, and only those with one member.

**Fix.** A direct chat is marked as unshared until the partner answers or a mirror is added. A recovered or restored device restarts it and invites
the partner again. Chats that earlier releases lost have no such mark.

**Test.** `direct_chat_is_restarted_only_if_the_partner_never_joined` in `crates/shardfeed-node/tests/node/identity/lost_groups.rs`.
