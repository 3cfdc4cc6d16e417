# An export truncates a damaged file that a connected peer has

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** The file ends before its damaged block and is named in `missing or incomplete files.txt`. An export 10 s later is complete.

**Cause:** The export reads the local copy only, so that it does not wait for absent peers. 0.3.0 does not have this bug.

**Fix:** A first fix read the rest of the file as a download. That made an export wait for a peer, which the API promises not to do, so it was
removed. The archive names the file, and the failed read starts its repair, so that a later export is complete. The test requires all three.

**Test:** `tests/reproductions/fixed/export_truncates_repairable_file.py`.
