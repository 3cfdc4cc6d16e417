# A long root limited the keyring to four devices

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** With 70 root entries, two of five devices got no setting.

**Cause.** The keyring used the recipients of invitations, whose number shrinks to save followers' traffic.

**Fix.** `list_keyring_recipients` returns up to eight whatever the root's length.

**Test.** `long_root_does_not_reduce_the_keyring_recipients` in `crates/shardfeed-node/tests/node/identity/keyring_recipients.rs`.
