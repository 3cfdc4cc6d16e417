# A withdrawn member stayed an officer, and kept its mirror on a closed relay

**Status:** fixed.

**Found by:** an independent check on real processes, by a model that wrote none of the code.

**Symptom:** After a withdrawal the user could still warn, and a closed relay went on storing the new messages of its groups.

**Cause:** An appointment did not depend on a card. A relay checked its admission list only when it accepted a group.

**Fix:** Withdrawing a member or a card, or moving a card, dismisses the officers who have no valid card left. The withdrawing device decides that.
Deriving it on every office device was rejected: one that has the withdrawal of an old card, and not yet the report of the new one, would dismiss wrongly.

A closed relay is full for a sponsor whom it does not admit, and charges each group to an admitted member. That member must have room for all of it,
because a takeover must evict no file. Leaving the group was rejected, because the relay may hold the only copy of messages that it confirmed.

**Test:** `crates/shardfeed-node/tests/node/community/withdrawals.rs`.
