# An entry id as cursor can skip messages if several clients read one node

**Status:** open; fixed where the other clients continue by `resume`.

**Found by:** a review of 276adf2, by a model that worked on the fixes.

**Symptom:** After a restore or a refetch, one client reads a page that begins or ends with another client's cursor. The second
client then skips the entries that moved before that id.

**Cause:** An id stops rewinding once any client has read it in the new order.

**Fix:** Pages after a `resume` value no longer count. For two clients that both use ids, no fix is possible: one that has read
the new order to its end and one that got the same id in the old order send the same request, with the node's one token. The first
must get an empty page and the second must not. A first page, without `after`, also counts, because it does not show how its
client continues.

**Test:** `client_that_uses_resume_does_not_move_the_entry_id_cursor_of_another` in
`crates/shardfeed-node/tests/node/groups/cursors.rs`. `two_clients_with_entry_id_cursors_skip_nothing_after_a_restore` there is
expected to fail.
