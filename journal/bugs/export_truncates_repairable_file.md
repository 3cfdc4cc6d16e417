# An export truncates a damaged file that a connected peer has

**Status:** open.

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** The file ends before its damaged block and is named in `missing or incomplete files.txt`. An export 10 s later is complete.

**Cause:** The export reads the local copy only, so that it does not wait for absent peers. 0.3.0 does not have this bug.

**Test:** `tests/reproductions/open/export_truncates_repairable_file.py`.
