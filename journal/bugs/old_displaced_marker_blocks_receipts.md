# A displaced head of an earlier release withheld an author's receipts

**Status:** fixed.

**Found by:** an independent check of the latest fixes at d3eb3b1, by a model that wrote none of the code.

**Symptom:** With only the relay or only the author upgraded, no post of an author with such a marker became `stored_elsewhere`. After an upgrade, a rollback and another upgrade, that lasted for good.

**Cause:** The first start [deleted the markers](stale_followers_inflate_root_download.md) and later imports refused them, but the other end counted them in its fingerprint.

**Fix:** The conversion is gone. Existing markers replicate as before, and no new ones are made. Cost: a peer can again replay genuine root entries as markers, at most one per entry.

**Test:** `displaced_head_of_an_earlier_release_replicates_and_outlives_a_restart` in `crates/shardfeed-node/tests/node/identity/root_forks.rs`.
