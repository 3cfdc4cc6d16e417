# A membership change resets all links of a full node

**Status:** fixed.

**Found by:** an independent check of the delivery fixes at 4d696d3, by a model that wrote none of the code.

**Symptom:** a node with a full disk forwards between an admin and a reader. It is the group's mirror, or a member's phone. The
admin invites one user, or excludes one, and then writes to that group and to an unrelated group that the full node is not in.
--control leaves out the change of membership. The script needs permission to create a mount namespace. Result: the full node
closes all links 43 to 94 times in 85 s. After an invitation neither message arrives; after an exclusion the group's own does not.
8 of 8 networks in 2 runs. fc745e9 fails earlier, at the first message.

**Cause:** only LocalRefusals::import_batches refuses data on a full disk. App::apply_transfer in
crates/shardfeed-node/src/app/groups/admission.rs imports membership batches of a control session directly, so each reconnection
ends in Engine::reset_after_rollback. The imports in app/groups/handover/ are direct too.

**Fix:** While the disk is full, the writes that a service circuit or a session event causes get a commit of their own
(`Engine::run_isolated`). No session has read them, so a failure only reloads the application and closes its service circuits. The
service is then refused for 60 s, or until there is room. That covers handovers, mirror requests and pairing too. Notices and
deletions from the directory are ignored meanwhile, and repeated by their senders. Refusing every service was rejected: a full mirror
could then give no keys, and a node with a little room would not apply a removal. The first failed commit, and that of a timer or an API
call, still closes all links.

**Test:** `tests/reproductions/fixed/full_disk_invitation_resets_all_links.py`. `membership_changes_close_no_link_of_a_node_whose_commits_fail` in
`crates/shardfeed-node/tests/node/groups/paths.rs` fails the commit as a real disk does, and fails without the fix. Its neighbour `membership_changes_close_no_link_of_a_node_whose_disk_is_full` fails statements instead, and covers the recovery.
