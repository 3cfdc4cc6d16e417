# A killed browser restored a sent draft with its id

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A new message with the same text was dropped, and a caption was sent twice.

**Cause:** Only local storage recorded the end of a draft, and Chromium writes it seconds later.

**Fix:** Each revision of a draft is also committed to IndexedDB, a submission before it is published, and the newer copy wins at
the start. An emptied draft gets a new id. Cost: one transaction per keystroke.

**Test:** "a sent draft does not return when local storage loses its last writes" in
`crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
