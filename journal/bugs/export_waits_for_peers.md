# The export waited for peers

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** It took 7 s for each incomplete file whose holder was offline.

**Cause:** It opened files as downloads.

**Fix:** It reads the local copy only. A file that this device lacks is listed as missing even if a peer could supply it.

**Test:** `tests/reproductions/fixed/export_waits_for_peers.py`.
