# A profile without a name was never deleted

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** New followers received the other fields of a replaced profile whose name and description were empty.

**Cause.** `delete_replaced_profiles` skipped such profiles.

**Fix.** It deletes every earlier profile.

**Test.** `profile_without_a_name_is_deleted` in `crates/shardfeed-node/tests/node/identity/profiles.rs`.
