# A browser's rebuild preferred outdated values to the key copy

**Status:** fixed.

**Found by:** the model that fixed [the same on a native node](rebuild_prefers_outdated_values_to_key_copy.md), by reading.

**Symptom:** After a kill and a lost frame in the middle of the write-ahead log, a browser device lost an epoch's secret that its key copy had. Nobody could read the confirmed message (3 of 3 runs).

**Cause:** The copy had no mark of the log, so an earlier version of the lost page overrode it. The pool of files exports none that SQLite has open, so the log's salts were unknown.

**Fix:** The worker records the pool's file handles and reads the log's header through them. The copy and the rebuild then use the mark as a native node does, and an earlier copy gets one at the next start.
The cost is one read of each pool file's header per changed copy. SQLite's file control for the journal would need unsafe code, which the store forbids.

**Test:** `tests/reproductions/fixed/browser_rebuild_prefers_outdated_values.mjs`.
