# A relative data directory lost an upload

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** An app that embeds a node with a relative `data_directory` changed its working directory. Confirmed files and `store.keys` were then written below the new one, and the restarted node lacked the files.

**Cause:** The store kept the relative path, and resolved it at each use.

**Fix:** It makes the path absolute when it takes the directory's lock.

**Test:** `tests/reproductions/fixed/relative_data_directory_loses_upload.py`.
