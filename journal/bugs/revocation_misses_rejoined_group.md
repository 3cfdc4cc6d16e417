# A revocation missed a group that was joined again

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A user left a group and joined it again on a laptop while the primary was offline. After its revocation the laptop still read new
messages.

**Cause.** The primary's record and log of the earlier admission counted for the new one, in `retain_unknown_groups` and `has_primary_joined`.

**Fix.** Both compare admissions.

**Test.** `revocation_reaches_a_group_that_the_device_joined_again` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
