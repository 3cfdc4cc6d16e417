# Concurrent recoveries hide who linked a device

**Status:** open.

**Found by** the simulation: `--seed 291 --faults partition,crash,restore,roster-change,roster-change,device-change,device-change`.

**Symptom.** After four recoveries within seconds, the primary lists a device as linked by another recovered one. Revoking the real linker and the retirer leaves it retired instead of revoked.
By the code, a live device would likewise not be suspended.

**Cause.** Inferred from the code and the device list: `adopt_device` reads the linker from the losing branch, and the store keeps only the latest one. Otherwise it takes the signer of the device's
certificate, which may be a later primary.

**Fix.** None was built. A certificate does not name the linker, so the store would have to keep every losing branch, or the user would have to review each device that is adopted without one.

**Test.** `device_keeps_its_linker_after_concurrent_recoveries` in `crates/shardfeed-lab/tests/lab/simulation.rs` is expected to fail.
