# A new primary stayed barred after a concurrent retirement

**Status:** open for a claim that raced with a revocation.

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A laptop claimed the primary role while the phone retired it. The root showed it as the live primary, and members refused it.

**Cause.** The root ignores a removal of the present primary, but `ResumeDevice` ended only suspensions.

**Fix.** The primary's own certificate under a later delegation ends a retirement, and the device presents that certificate:
`select_certificate` fell back to a former one whenever the retirement arrived before the first control session. A concurrent revocation still bars it from groups until it revokes
the signer, because the claiming device may be the stolen one.

**Test.** `claim_of_the_primary_role_ends_a_concurrent_retirement_in_groups` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`. `claim_of_the_primary_role_ends_a_concurrent_revocation_in_groups` in the same file is expected to fail.
