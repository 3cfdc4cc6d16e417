# An open page deleted sent files after a rollback

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** A page that stayed open while its node was rolled back to 0.3.0 deleted every file that it sent.

**Cause:** That release ignores `unused_upload` and deletes the file.

**Fix:** The page reads the node's version before each such call, and makes none to an earlier release.

**Test:** `tests/reproductions/fixed/open_page_deletes_sent_file_after_rollback.mjs`.
