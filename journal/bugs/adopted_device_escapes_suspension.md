# An adopted device escaped its suspension

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A laptop that claimed the primary role copied a thief's device from the losing branch. Revoking the stolen phone on a third device left
the thief's device live.

**Cause.** Only the adopting device stored who had linked it.

**Fix.** The root operation `AdoptDevice` names the linker, taken from the losing branch if it is stored and otherwise from the certificate's signer.
Revoking the linker or the adopter suspends the device. A certificate alone names only the last primary of its branch, and adoptions by earlier
releases name no linker.

**Test.** `adopted_device_is_suspended_with_its_linker_on_any_primary` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
