# A stale device reverted a member's name

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A laptop that lacked the new profile wrote the old name back to a group with its next message.

**Cause.** It announced its name whenever the group had another one.

**Fix.** An annotation carries the time at which the name was chosen. Apart from an edit, a device replaces only a name that is older than its
profile.

**Test.** `device_with_an_outdated_profile_does_not_revert_the_name` in `crates/shardfeed-node/tests/node/identity/member_names.rs`.
