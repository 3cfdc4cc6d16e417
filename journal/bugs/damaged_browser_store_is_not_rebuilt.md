# A damaged browser store was not rebuilt

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** After one changed byte, the device answered no call.

**Cause:** The rebuild needed a directory of a file system.

**Fix:** The salvage reads any seekable file. The browser host marks the damage, restarts its worker, renames the database,
rebuilds from it and deletes it.

**Test:** `tests/reproductions/fixed/damaged_browser_store_is_not_rebuilt.py`.
