# A reply by a stranger with a long log never arrived

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** With over 2 MiB of earlier posts and 20 later ones, an offline recipient never got it.

**Cause:** A hint brings only the allowance from the start of a log, and its last 20 entries.

**Fix:** The hint of an author with over 1 MiB names the position of the entry, which the recipient asks its relay for. Cost: one optional directory message and a feature bit. It needs a relay of this release. A reader of an open thread does the same.

**Test:** `reply_of_a_long_log_arrives_and_is_deleted_behind_later_posts` and `reader_of_a_thread_gets_a_reply_of_a_long_log_behind_later_posts` in `crates/shardfeed-node/tests/node/social/positions.rs`.
