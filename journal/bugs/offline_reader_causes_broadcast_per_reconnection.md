# An offline keeper causes a broadcast at each reconnection of the author

**Status:** open.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** each reconnection of an author costs uninvolved devices about 50 bytes.

**Cause:** Engine::start_comparison in crates/shardfeed-node/src/engine/files/comparisons.rs (71294e8) broadcasts ReaderInventory
after the 1st, 2nd, 4th... failure, and handle_new_paths resets that count on each new link.

**Fix:** none was tried. 71294e8 causes it, and stays because it clears a false `stored_elsewhere`.

**Test:** `tests/reproductions/open/offline_reader_causes_broadcast_per_reconnection.py`, which is expected to fail.
