# A file's confirmation from before the upgrade outlasted its keeper

**Status:** fixed.

**Found by:** an independent check of upgrades at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A follower's phone confirmed a public photo under release 0.3.0. After the upgrade it was lost and revoked. The post stayed `stored_elsewhere`,
and the photo was never offered again.

**Cause:** An author compares only with readers whose tag it has recorded, and earlier releases neither send nor record one.

**Fix:** Each start discards the confirmations of devices without a tag and offers those files again. A migration would miss a store that an earlier build
has already brought to version 4. The author's own devices now confirm under a fixed tag, so that theirs stay.

Cost: after an upgrade, a file that no relay or mirror keeps is unmarked until a device confirms it again. If that is a device of the author with an earlier build of wire version 5, this recurs at each start.

**Test:** `tests/reproductions/fixed/earlier_file_confirmation_outlasts_keeper.py`. `restart_keeps_the_confirmation_of_an_offline_device` in
`crates/shardfeed-node/tests/node/groups/lost_copies.rs` checks that other confirmations stay.
