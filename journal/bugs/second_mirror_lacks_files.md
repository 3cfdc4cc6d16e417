# A second mirror never got the files of the first

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror that was added later, or was down while an author sent a photo and left, was `active` without the photo.
Losing the first mirror lost it.

**Cause.** Only a member with a copy uploaded to a mirror.

**Fix.** Mirrors of one group compare inventories after a start, a change of the roster, a new file and damage, and fetch the
sealed copies that they lack from each other. Cost: one query and a request of about 70 bytes per group and other mirror on each
of those events. Mirrors with unequal quotas transfer the differing part of the list each time.

**Test.** `mirrors_exchange_files_while_no_member_is_online` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
