# A stranger's reply needs a second import

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** The first import of a bundle skipped a reply by a user who was not followed back. A second import of the same file
stored it.

**Cause:** The notice in the inbox subscribes to its sender only at the commit, and the sender's topic could precede the inbox.

**Fix:** An export puts inboxes before users, and an import commits after its own inbox. A bundle of an earlier release can still
need two imports.

**Test:** `tests/reproductions/fixed/bundle_needs_second_import.py`.
