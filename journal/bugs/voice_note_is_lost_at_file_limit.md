# A voice note was lost in a draft with 20 files

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The recording was refused at its end, and the recorder stayed open.

**Cause:** The limit was checked only after the recording.

**Fix:** It is checked before, and a finished recording is always added.

**Test:** "a draft with 20 files refuses a voice note before it is recorded" in `crates/shardfeed-cli/web/tests/drafts.spec.js`.
