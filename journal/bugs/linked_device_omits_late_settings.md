# A later device omitted late settings

**Found by** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom.** A device that was linked after a revocation listed none of the revoked device's late settings.

**Cause.** Those keyring entries were not sealed to it.

**Fix.** The primary passes up to 1,024 undecided changes on as settings of their own, when it links a device and when such an entry arrives.

**Test.** `device_that_is_linked_after_a_revocation_lists_the_late_settings` in `crates/shardfeed-node/tests/node/identity/revoked_settings.rs`.
