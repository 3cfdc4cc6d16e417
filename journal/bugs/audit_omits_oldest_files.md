# An audit omitted the files beyond the newest 16,384

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** A restored mirror was `active` without 256 of 16,640 files, and all messages kept `stored_elsewhere`.

**Cause.** One request names at most 16,384 files, and its answer counted as a comparison of all.

**Fix.** A comparison continues with further requests until it has named every file, and is repeated if any was missing.

**Test.** `audit_compares_more_files_than_one_request_names` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
