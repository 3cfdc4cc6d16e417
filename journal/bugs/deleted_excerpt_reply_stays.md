# A deleted reply stayed if it was an excerpt

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** The recipient kept showing it once its author had written 20 further entries.

**Cause:** A query for deletions covered only the prefix of a log.

**Fix:** It also [names the excerpts](gap_deletions_delay_reply_deletion.md).

**Test:** `reply_of_a_long_log_arrives_and_is_deleted_behind_later_posts` in `crates/shardfeed-node/tests/node/social/positions.rs`.
