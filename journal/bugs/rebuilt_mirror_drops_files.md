# A rebuilt mirror handed over no files

**Found by** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom.** After its replacement, no member could get a photo that it had confirmed, and its sealed copies stayed on disk.

**Cause.** The rebuild dropped the file references, and the audit reported a file as present by its name alone.

**Fix.** A rebuild keeps the references, and an audit compares references as well as files.

**Test.** `mirror_keeps_key_packages_and_file_references` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
