# A late `keep_metadata` truncates the file

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** An app wrote a raw photo of 3 MB through the bindings and then called `keep_metadata`. The stored file had only the
last 1,004 bytes.

**Cause:** The writer discarded the bytes of a file that `finish` would refuse, and `keep_metadata` then cancelled the refusal.

**Fix:** The writer stores every byte in its temporary file, and only `finish` decides. A refused file therefore takes disk space
until its upload ends.

**Test:** `tests/reproductions/fixed/late_keep_metadata_truncates_file.py`.
