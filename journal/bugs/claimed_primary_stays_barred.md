# A new primary stayed barred after a concurrent removal

**Status:** fixed.

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A laptop claimed the primary role while the phone retired it. The root showed it as the live primary, and members refused it.

**Cause.** The root ignores a removal of the present primary, but `ResumeDevice` ended only suspensions.

**Fix.** The primary's own certificate under a later delegation ends a retirement or a revocation, and the device presents that certificate:
`select_certificate` fell back to a former one whenever the removal arrived before the first control session.

An earlier fix kept the bar after a revocation, because the claiming device may be the stolen one. That protected nothing against its holder, who is the
primary by the root and ends the bar by revoking the signer. The user shuts such a device out by claiming the role again and revoking it. Members with release 0.4.0
keep refusing the device.

**Test.** `claim_of_the_primary_role_ends_a_concurrent_retirement_in_groups` and `claim_of_the_primary_role_ends_a_concurrent_revocation_in_groups` in
`crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
