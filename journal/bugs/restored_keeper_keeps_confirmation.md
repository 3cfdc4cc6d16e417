# A file stayed confirmed after its keeper was restored

**Status:** fixed, except for a keeper that never joins again.

**Symptom:** The only keeper was restored to before it joined, joined again and went offline at once. The file kept `stored_elsewhere`.

**Cause:** Only the keeper's new log, which follows its first sync, discarded the confirmation.

**Fix:** A `Hello` without any epoch discards its sender's confirmations. A keeper that never joins again cannot be told from an offline one.

With a relay, the keyring makes the keeper join again by itself. Without one it knows nothing of the group, and answers no query in its channel. Two fixes were considered, and neither was built:

| Option | Objection |
|---|---|
| Ask in the channel of the keeper's own devices, as for a follower | That unsealed query shows a relay which two users share a group. |
| Send the keeper an inbox message when it stops answering | Every phone that goes offline would cause one, and they evict invitations. |

A broadcast under a tag that only the keeper recognizes, while no relay is reachable, has neither cost and is the next thing to try.

**Tests:** The two `keeper_that_is_restored_to_before_its_invitation_*`, of which the one without a relay is an expected failure, and `keeper_that_joins_again_after_a_restore_gets_the_file_again` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
