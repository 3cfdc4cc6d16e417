# A rebuild lost the logs of a shard whose certificate was damaged

**Status:** fixed.

**Found by:** reading the code at 5727263, by a model; it was a known shortfall.

**Symptom:** With the certificates of a log and of its shard damaged, a rebuild lost the unsent entries of that log.

**Cause:** A log's certificate is derived from its shard, and only the shard's certificate had the device and generation.

**Fix:** The key-value table, and so `store.keys`, has one descriptor for each device and generation of the user. A rebuild finds
the shard by the hash of its first entry and writes its certificate again. Logs from before the link take theirs from the damaged
store's shards. A store that is damaged before its first start with this release has no such copy.

**Test:** `unsent_entries_survive_damage_to_the_certificates_of_their_logs_and_shards` and
`entries_from_before_the_link_survive_and_spread` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
