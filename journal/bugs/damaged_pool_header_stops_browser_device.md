# A damaged pool header stopped a browser device

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After one bit changed in the header of any file, every start failed.

**Cause:** The pool refuses all files if one header is invalid.

**Fix:** The worker checks each header at the start, and writes an invalid one again with the name that it or the content shows.

**Test:** `tests/reproductions/fixed/damaged_pool_header_stops_browser_device.mjs`.
