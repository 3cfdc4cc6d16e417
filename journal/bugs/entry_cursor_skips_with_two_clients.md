# An entry id as cursor could skip messages if several clients read one node

**Status:** fixed.

**Found by:** a review of 276adf2, by a model that worked on the fixes.

**Symptom:** After a restore or a refetch, one client reads a page that begins or ends with another client's cursor. The second
client then skips the entries that moved before that id.

**Cause:** An id stops rewinding once any client has read it in the new order.

**Fix:** The id is refused with a `resume` value; see [arrival-cursors.md](../arrival-cursors.md).

**Test:** `two_clients_skip_nothing_after_a_restore` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
