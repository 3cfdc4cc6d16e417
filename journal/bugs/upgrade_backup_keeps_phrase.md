# The upgrade backup kept the confirmed phrase

**Found by** an independent check of devices and recovery at fc745e9, by a model that wrote none of the code.

**Symptom.** `upgrade-backup-2` returned the phrase for 14 days after its confirmation, and outlasted the erasure of the account.

**Cause.** Only the present store was changed.

**Fix.** See [damaged_directory_keeps_phrase](damaged_directory_keeps_phrase.md). The backup still works for a rollback.

**Test.** `crates/shardfeed-cli/tests/process/upgrades/phrases.rs`.
