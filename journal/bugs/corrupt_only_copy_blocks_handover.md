# A corrupt only copy of a file kept a handover open

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code, as a lead.

**Symptom:** one flipped bit in a file that no other node had left a leaver at `waiting_for: delivery`, or a removed mirror with the group, for good.

**Cause:** the sender offered every durable copy in each session, and no receiver could confirm this one.

**Fix:** the sender records the block at which an upload stopped. While that block is readable and invalid, it omits the file from offers to that receiver,
and so deletes it with the rest. The first offer can still repair a copy of the receiver. The other kinds of damage are
[truncated_only_copy_blocks_handover](truncated_only_copy_blocks_handover.md) and [unreadable_only_copy_blocks_handover](unreadable_only_copy_blocks_handover.md).

**Test:** `corrupt_only_copy_does_not_block_a_handover`; `corrupt_copy_repairs_another_block_of_the_receiver` guards the first offer.
