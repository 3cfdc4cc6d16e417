# Chromium kept a restored draft's text

**Status:** fixed.

**Found by:** a model that read the code at 0fe6f77.

**Symptom:** If a draft that a page had restored was deleted, its file stayed for 15 s in one run. A browser that closed meanwhile kept it until its next start.

**Cause:** Reading a blob of IndexedDB creates a handle, and Chromium keeps the file until the handle is garbage collected.

**Fix:** In Chromium a worker reads the records and is then terminated. If it fails or takes 2 s, the page reads them as before. The cost is the start of a worker per read. The files of a draft are still held by the page.

**Test:** `tests/reproductions/fixed/chromium_keeps_restored_draft_text.mjs`.
