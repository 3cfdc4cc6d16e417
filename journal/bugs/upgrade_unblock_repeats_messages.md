# An unblock after the upgrade repeated messages

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** After an author who was blocked under 0.3.0 was unblocked, `order=arrival` returned the author's whole history again.

**Cause.** The migration did not record which entries had been visible before the block.

**Fix.** The first start finds each block's entry in the own-devices group, and takes the entries before its position as shown. Taking all stored entries as shown would have skipped those that arrived during the block; that remains the fallback for a block without such an entry.

**Test.** `tests/reproductions/fixed/upgrade_unblock_repeats_messages.py`, extended by a message during the block. It runs release 0.3.0, because the fixture has no blocked author of messages.
