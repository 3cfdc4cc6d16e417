# A profile from before a link kept the old one

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A profile that was published before a link or recovery completed never deleted the earlier one.

**Cause.** Earlier profiles were deleted only at the time of publication.

**Fix.** The device that published the newest profile deletes earlier ones when it is linked and after each sync of its user's logs.

**Test.** `profile_that_is_published_offline_deletes_the_earlier_one_after_a_sync` in `crates/shardfeed-node/tests/node/identity/profiles.rs`.
