# A deleted name reached new groups

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** After a user deleted the profile, the device still showed the name and wrote it into a stranger's group.

**Cause.** The user's own annotation was saved as a known name, and `get_profile` fell back to it.

**Fix.** The user's own name comes only from the profile. Removing it writes an annotation without a name, on which members forget it.

**Test.** `removed_name_leaves_old_groups_and_reaches_no_new_one` in `crates/shardfeed-node/tests/node/identity/member_names.rs`.
