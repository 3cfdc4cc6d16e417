# A changed attachment was reported as a stopped node

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After an attached file was saved again, each attempt to post said that Shardfeed is not running.

**Cause:** The browser refuses to read a selected file that has changed, and the upload then fails like a network error.

**Fix:** After a failed upload the app reads the file's first byte. If that fails, it names the file and asks to attach it again.

**Test:** `tests/reproductions/fixed/changed_attachment_reports_stopped_node.mjs`.
