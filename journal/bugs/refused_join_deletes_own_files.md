# A refused join deleted all files

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** On a full disk, `POST /v1/devices/join` with `discard` failed and kept the account, but its files and retained
databases were gone.

**Cause:** `replace_identity` deleted them before the commit.

**Fix:** It records releases in its transaction, which are carried out after the commit, also across a crash. The files can
therefore outlast the response by one step.

**Test:** `tests/reproductions/fixed/refused_join_deletes_own_files.py`.
