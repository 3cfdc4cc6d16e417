# A file stayed marked for up to 32 minutes after its restored keeper returned

**Status:** fixed, unless the keeper runs an earlier build of wire version 5.

**Found by:** the list of shortfalls in `docs/guarantees.md` at 0fe6f77, as a cost of an [earlier fix](offline_reader_causes_broadcast_per_reconnection.md).

**Symptom:** The only keeper of a public file was offline for some minutes, and returned behind a forwarder from a state before its follow.
`stored_elsewhere` stayed set for more than 60 s although only the author held the file.

**Cause:** Such a device is in no author's scope, and does not know whom to tell. Only a broadcast reached it, and their intervals double up to 32 minutes.

**Fix:** A reader names the tag of its own-devices group's control channel in its confirmation and its inventory. That tag never changes, and the device
subscribes to it in any earlier state. The author repeats each unanswered query in that scope, which forwarders of earlier builds route too.

Cost: 32 bytes per confirmation, and a second query per poll while the only keeper is offline. The author and the nodes on the path learn an opaque, permanent tag of the follower's user.

**Test:** `mark_clears_when_a_keeper_returns_behind_forwarders_without_its_follow` in `crates/shardfeed-node/tests/node/groups/lost_copies.rs`.
