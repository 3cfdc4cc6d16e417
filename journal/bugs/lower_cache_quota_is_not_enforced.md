# A lower `file_cache_mib` was not enforced

**Found by** an independent check at fc745e9, by a model that wrote none of the code.

**Symptom.** A cache of 20 MB stayed after a restart with a quota of 2 MiB.

**Cause.** Only a write to the cache enforced the quota, and a file above it is never written.

**Fix.** Every check of the budget enforces it.

**Test.** `lower_cache_quota_evicts_cached_files_without_a_new_download` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
