# An evicted user who deleted its posts stayed evicted

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay at 5% of its budget kept refusing the author.

**Cause.** It compared its free space with the size at the eviction, and saw no deletion afterwards.

**Fix.** A node with free space asks the devices of eight evicted users every 30 s whether their logs fit. Fetching the logs on
trial was rejected, because it repeats the download. Cost: one query of about 70 bytes each. A device asks only through a relay
that its user chose, so without one it still uses the old size.

**Test.** `evicted_author_is_stored_again_after_deleting_its_posts` in `crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
