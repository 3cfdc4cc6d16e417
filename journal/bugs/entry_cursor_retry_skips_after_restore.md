# A retried page skips messages after a restore

**Status:** open.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** two members alternate 20 group messages, and a bot saves the id of the last one that it processed. Its node is
restored from an earlier backup and refills. (1) The only client sends order=arrival&after=ID twice, as after a lost response. (2)
The authors' clocks are one hour ahead, and it sends the request once. --control only restarts the node. Result: (1) if ID is last
in the new order, the first response is complete and the retry is empty. (2) About half are skipped. 3 of 3 runs. fc745e9 fails
too, so the fix of entry_cursor_skips_after_rebuild is incomplete.

**Cause:** By reading: crates/shardfeed-node/src/app/feed/arrival_resets.rs. (1) record_page_boundaries assumes that the client
processed the response, so a GET changes the meaning of its own cursor. (2) find_reset_position compares the author's timestamp
with the local time of the restore.

**Fix:** None was tried.

**Test:** `tests/reproductions/open/entry_cursor_retry_skips_after_restore.py`, which is expected to fail.
