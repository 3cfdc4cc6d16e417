# A recovery reverted a group's name

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A renamed one-member group had its first name after a recovery.

**Cause.** The renaming was only in the membership log, which a restart lacks.

**Fix.** A setting holds the name and the posting restriction of a group to which nobody was added, and a restart appends both again.

**Test.** `restarted_group_keeps_its_name_and_its_posting_restriction` in `crates/shardfeed-node/tests/node/identity/recovered_state.rs`.
