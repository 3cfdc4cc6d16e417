# A restored primary delayed a link by 120 s

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A primary that was restored from a current backup and reached its tablet through another phone linked a device after 120 s.

**Cause.** Subscribers with equal digests open no circuit, so the root was not compared until the timeout.

**Fix.** A restored device requests a receipt for its user's topic until the root is compared.

**Test.** `restored_primary_with_a_current_backup_links_without_delay` in `crates/shardfeed-node/tests/node/identity/restored_links.rs`.
