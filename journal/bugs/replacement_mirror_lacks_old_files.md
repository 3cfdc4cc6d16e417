# A file that a removed mirror handed over never reached the new mirror

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** After `mirror replace`, a file stayed only on the admin's phone, and the new mirror was `active`.

**Cause.** The only full audit ran before the handover ended, and later audits named the four newest files.

**Fix.** A member that starts to keep a file compares all files with each mirror again. An audit that was in progress meanwhile
does not count.

**Test.** `file_that_a_removed_mirror_hands_to_a_member_reaches_the_new_mirror` in
`crates/shardfeed-node/tests/node/groups/file_losses.rs`.
