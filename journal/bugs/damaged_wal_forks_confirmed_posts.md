# A damaged write-ahead log forked confirmed posts

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After a kill and one damaged byte in the WAL, the node silently dropped all later commits. Its next post forked the log and hid 15 replicated posts.

**Cause.** SQLite takes the first frame with a wrong checksum for the end of the WAL.

**Fix.** A start reads the WAL before SQLite does. Several commits after an invalid frame mean damage: the store is rebuilt, from those commits too. A single one may also be a commit that a crash interrupted, so it is dropped and the device starts new logs, as after a restore. The cost is that a crash inside the last frame of a commit starts new logs too.

**Test.** `damaged_wal_neither_forks_the_log_nor_drops_later_commits` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
