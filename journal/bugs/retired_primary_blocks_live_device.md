# A retired primary's certificates were refused

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After a change of phones, a live laptop exchanged no group message with a member until it had reached a holder of its root.

**Cause.** `outranks_revokers` treated the retirement of a certificate's signer like a revocation.

**Fix.** A retired primary still vouches for other devices.

**Test.** `certificate_by_a_retired_primary_is_accepted` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
