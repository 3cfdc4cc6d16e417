# Invalid UTF-8 in a damaged row prevented every start

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** The node exited with "invalid utf-8 sequence" instead of rebuilding its store.

**Cause.** That conversion error was not classified as damage.

**Fix.** It is.

**Test.** `damaged_columns_of_a_log_are_found_and_restored` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
