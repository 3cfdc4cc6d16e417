# One flipped bit outside the entries dropped them

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A bit in the header, the schema or a row of `topics` lost up to 60 intact entries, and one in the last entry of a batch the 20 before it.

**Cause.** The salvage depended on SQLite's view of the file, and took each id from one row. A batch has one signature, on its last entry.

**Fix.** See [damaged_index_loses_intact_entries](damaged_index_loses_intact_entries.md). Ids are read from both a table and its index. The device signs its own unsigned entries again, which keeps their hashes. Logs from before a link, which no export covered, are salvaged too.

**Test.** `entries_before_the_damaged_end_of_a_batch_are_signed_again` and `entries_from_before_the_link_survive_and_spread` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
