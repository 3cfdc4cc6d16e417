# Proofs of revoked devices block a relay

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** A bundle of 590 kB with 900 proofs of revoked devices took 100 s to import, and the relay answered nothing meanwhile.

**Cause:** Each revocation under a later delegation read and hashed all of the user's certificates, to find those that the revoked
device had signed.

**Fix:** An index from signer to device answers that. It is built at a user's first such revocation, so other users pay nothing
and old stores need no migration. Left: a change of the delegation still proves every tracked device again, which only the
author's quota bounds.

**Test:** `replica::bounds::revocations_in_one_batch_read_a_linear_number_of_rows`.
