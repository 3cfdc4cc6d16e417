# Deleted replies broke reply counts and ancestors

**Status:** fixed.

**Found by:** reading the code at 5727263, by a model.

**Symptom:** `reply_count` was 0 if the only direct reply was deleted, although the thread listed its answers. A thread's
ancestors ended at two consecutive deleted replies, or at one without `reply_to_author`.

**Cause:** The count read only direct replies. An annotation counts only if the deleted reply's author wrote it, and that author
was known only from the answer.

**Fix:** The answers to a deleted reply count in its place. The author of a deleted entry is read from its stored hash. Cost: one
more index query for each listed entry.

**Test:** `count_and_ancestors_continue_across_consecutive_deleted_replies` in
`crates/shardfeed-node/tests/node/social/threads.rs`.
