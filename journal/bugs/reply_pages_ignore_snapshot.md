# Later pages of replies had replies newer than the first page

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** The second oldest-first page of a thread had a reply that was published after the first.

**Cause.** `list_replies` ignored the cursor's snapshot position.

**Fix.** All lists in time order take it from `Store::get_snapshot_position`, also those that start at an entry id.

**Test.** `later_pages_of_replies_omit_a_new_reply` in `crates/shardfeed-node/tests/node/groups/cursors.rs`.
