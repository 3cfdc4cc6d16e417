# A retired device does not hand over to a newer mirror

**Status:** fixed.

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A retired laptop with an unsent message met only a mirror that was added after its retirement. It kept the message, and the mirror did
not get it.

**Cause.** A mirror that joins by a request holds no invitation, and sends a removed device no membership entries. Its standing on the laptop
therefore stays `Unknown`.

**Fix.** A sender treats an unknown peer as a mirror if it proves the sync key of an epoch that is safe on the sender's roster. No party that the sender
knows to be removed has that key, and its holder could have fetched the same ciphertext on the data channel. Such a peer gets no secret, and its receipt
lets the sender delete nothing. A signed invitation in the mirror request was not built, because mirrors that have already joined would lack it.
A sender that holds the operation of its own removal has no safe epoch, and still needs an invitation.

**Test.** `former_party_delivers_to_a_mirror_that_its_roster_lacks` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`;
`tests/reproductions/fixed/retired_device_skips_newer_mirror.py`.
