# An offline keeper causes a broadcast at each reconnection of the author

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** each reconnection of an author costs uninvolved devices about 50 bytes.

**Cause:** Engine::start_comparison in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) broadcasts ReaderInventory
after the 1st, 2nd, 4th... failure, and handle_new_paths resets that count on each new link.

**Fix:** Broadcasts have their own schedule per reader, which new links do not change: 30 s after its route has closed, then at doubling intervals of up to
32 minutes. The script measures 10 bytes per reconnection, which is each author's first broadcast.

Cost: a reconnection of the author no longer hastens the search for a reader that was restored to before its follow and is behind a forwarder.

**Test:** `tests/reproductions/fixed/offline_reader_causes_broadcast_per_reconnection.py`.
