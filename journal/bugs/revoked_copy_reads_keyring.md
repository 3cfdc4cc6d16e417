# A copy of a recovered device reads later settings

**Status:** fixed, except for a copy from before the first keyring sync.

**Found by** a review of the causes of the bugs at fc745e9, by a model that wrote none of the code.

**Symptom.** A directory is copied within 24 hours of running time after a recovery, and its device is revoked. Given the later keyring entries without the
revocation, the copy opens them and lists a follow from after the revocation.

**Cause.** The keyring key never changes, and neither do the decryption keys of the user's devices, which it opens.

**Failed attempt.** Each primary sealed to a key of its own, derived from the phrase and its device id, and a recovery kept the keys of the devices that it knew.
The copy then read nothing new. But a recovery from an outdated root lost the settings of a primary that it had not heard of, which breaks the promise that the phrase
recovers follows, blocks and groups. That conflict does not depend on the derivation: once the phrase is erased, the stored keys either open the entries of an
unknown primary or do not, whether that primary came earlier or later. Only a clock, or asking for the phrase again, separates the two. The attempt also left the
keys of the devices that outlive the theft, which the root would have to replace.

**Fix.** After the first keyring sync the keys exist only in memory, and the device asks for the phrase again when it needs them ([recovered-keys.md](../recovered-keys.md)).

**Test.** `copy_of_a_recovered_device_reads_no_setting_after_its_revocation` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`, and `recovered_keys.rs` beside it.
`recovery_from_an_outdated_root_reads_the_settings_of_an_unknown_primary` in the first file is the test that the attempt broke.
