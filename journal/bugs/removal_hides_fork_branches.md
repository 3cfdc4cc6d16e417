# A removal hid the branches of a fork

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** After a device with a forked log was revoked, no call listed the entries on its branches.

**Cause.** The cut-off of a forked log is its common prefix, and the list of branch entries stopped at the visible limit.

**Fix.** A store records the length of the longest branch when the first cut-off arrives, and lists branches up to it, marked as late. The author's
own devices list all of them.

**Test.** `revocation_withdraws_no_branch_entry` in `crates/shardfeed-node/tests/node/identity/forked_cutoffs.rs`.
