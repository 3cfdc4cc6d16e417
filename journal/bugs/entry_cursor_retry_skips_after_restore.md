# A retried page skips messages after a restore

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** two members alternate 20 group messages, and a bot saves the id of the last one that it processed. Its node is
restored from an earlier backup and refills. (1) The only client sends order=arrival&after=ID twice, as after a lost response. (2)
The authors' clocks are one hour ahead, and it sends the request once. --control only restarts the node. Result: (1) if ID is last
in the new order, the first response is complete and the retry is empty. (2) About half are skipped. 3 of 3 runs. fc745e9 fails
too, so the fix of entry_cursor_skips_after_rebuild is incomplete.

**Cause:** (1) A rewound page could begin or end with its own cursor, which changed that cursor's meaning. (2) Only the author's
timestamp told whether an entry could be older than the restore.

**Fix:** The id is refused with a `resume` value; see [arrival-cursors.md](../arrival-cursors.md).

**Test:** `every_client_skips_nothing_and_reaches_the_end_after_a_restore` in `crates/shardfeed-node/tests/node/groups/cursors/resets.rs`.
