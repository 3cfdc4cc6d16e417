# An entry id as cursor never advances after a restore

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** a bot's node is restored from a backup. After the restore, a member writes 20 group messages. On each poll the bot
processes at most 5 entries of the response and continues with order=arrival&after=ID of the last processed entry. --control only
restarts the node. Result: every poll returns the same page, so the bot repeats messages 0 to 4 and never reaches the others. 3 of
3 runs. A regression: fc745e9 and 4d696d3 pass.

**Cause:** The id of a reordered entry rewound on every request, unless it had been the first or last of a page.

**Fix:** An id that has rewound and is then returned after another id shows a client that continues from inside its pages. From
then on every id in that client's pages applies at its new position. Cost: that client gets about two more repetitions of its
first entries, and each of its pages is a commit. An id still cannot name its reader, so several clients of one node should use
`resume`.

**Test:** `client_that_processes_parts_of_pages_reaches_the_end_after_a_restore` in
`crates/shardfeed-node/tests/node/groups/cursors.rs`, and
`tests/reproductions/fixed/entry_cursor_never_advances_after_restore.py`.
