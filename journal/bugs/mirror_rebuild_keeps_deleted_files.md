# A rebuilt mirror kept the files of deleted messages

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** The file of a message that was deleted around a rebuild stayed on the mirror, charged to no group.

**Cause.** File references are in a `volatile/` namespace, which a rebuild dropped. A mirror cannot read messages, so it cannot derive them again.

**Fix.** A rebuild keeps the volatile namespaces that cannot be derived: references, pending releases, read marks, idempotency records and what receipts refer to.

**Test.** `mirror_keeps_key_packages_and_file_references` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
