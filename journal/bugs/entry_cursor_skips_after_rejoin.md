# An entry id as cursor skipped messages after a rejoin

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After its user left a group and joined again, a bot never got some of the new messages.

**Cause:** The purge and the refetch gave the cursor's entry a new position. Only a restore or a rebuild made an id rewind.

**Fix:** A device records the last sequence and the first position of every log that a purge, an eviction or a fork shortens, and
the id of a refetched entry is refused with a `resume` value for that position. Cost: about 60 bytes for each such log. For relays, see
`relay_entry_cursor_skips_after_unblock`.

**Test:** `client_skips_nothing_after_its_user_deletes_the_chat_and_joins_again` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
