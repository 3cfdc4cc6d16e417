# A rebuilt mirror dropped its key packages

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A member that was offline during a rekey could not read a message that the mirror had confirmed.

**Cause.** Key packages are records of the group's topic, and the salvage copied no records.

**Fix.** It copies a group's records, except the deletion proofs, which the import verifies and writes.

**Test.** `mirror_keeps_key_packages_and_file_references` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
