# An upload kept the bytes of an interrupted one

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** In a test, a file of 5 bytes took 1 MB.

**Cause:** Temporary ids started again at each start, also if an interrupted upload could not be removed.

**Fix:** They continue after the highest id that remains.

**Test:** `an_upload_does_not_reuse_the_file_of_an_earlier_start` in `crates/shardfeed-store/src/blobs/mod.rs`.
