# A cancelled `read_chunk` skipped bytes

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A file that was read with timeouts lacked blocks, without an error.

**Cause:** That of `cancelled_receive_loses_event.md`.

**Fix:** `read_chunk` takes the offset. `BlobReader` also keeps the pending read of a cancelled call, so a retry does not restart the transfer.

**Test:** `tests/reproductions/fixed/cancelled_read_skips_file_bytes.py` and `crates/shardfeed-ffi/tests/BindingsTest.kt`.
