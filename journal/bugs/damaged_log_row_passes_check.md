# Damage to a log's purpose passed the full check

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay with one flipped bit in a purpose passed `storage check`, and served none of those posts to a follower.

**Cause.** The checksum of a row of `logs` covers only its head, and `authors` has none.

**Fix.** The full check compares kind, scope, purpose and author with the log's certificate, and the list flags with their checksummed copies. A rebuild derives a damaged or missing row from the certificate and the entries. Ordinary reads do not make this comparison.

**Test.** `damaged_columns_of_a_log_are_found_and_restored` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
