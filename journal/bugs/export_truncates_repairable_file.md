# An export truncates a damaged file that a connected peer has

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** The file ends before its damaged block and is named in `missing or incomplete files.txt`. An export 10 s later is complete.

**Cause:** The export reads the local copy only, so that it does not wait for absent peers. 0.3.0 does not have this bug.

**Fix:** If a durable file fails verification and a peer is connected, the export reads the rest of it as a download. Cost: if no reachable peer has the file, the export waits for one download timeout, and then refetches no other file.

**Test:** `tests/reproductions/fixed/export_truncates_repairable_file.py`.
