# A read failed with the commit of an import

**Status:** fixed.

**Found by:** the simulation, in seed 73000106.

**Symptom:** A relay whose disk had just filled answered a read with "the disk is full".

**Cause:** An import had failed, and the relay had left its commit to the next step. A call that ran first shared that transaction. The drivers
[commit before a call](full_disk_fails_concurrent_reads.md) on a disk that is nearly full, and the simulated network did not. By reading, a driver had the same fault
where the free space does not show the failure: under a quota, or when space was freed in between.

**Fix:** Drivers and the simulated network share one rule, which also covers a failed statement. No check changed.

**Test:** `a_read_does_not_fail_with_the_deferred_commit_of_an_import_on_a_full_disk` in `crates/shardfeed-node/tests/node/groups/slow_relay.rs`.
