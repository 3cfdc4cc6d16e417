# A linked device never got the account keys

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After a restore of both sides of a pairing, the device was linked but shared no group with its primary.

**Cause.** A follower returned the link, while the grant, the code and the keyring entry with the keys were lost.

**Fix.** Such a device writes a request to its keyring log, and any live device answers with the keys. Sending them unasked to each live device would
also give them to devices that were linked by public key.

**Test.** `linked_device_gets_the_account_keys_after_both_sides_lost_the_pairing` in `crates/shardfeed-node/tests/node/identity/restored_links.rs`.
