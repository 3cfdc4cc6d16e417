# A recording ran without its screen

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Leaving during the microphone prompt left the microphone on.

**Cause:** The recorder, which stops the stream, was never mounted.

**Fix:** The composer stops a recording that starts after it was removed.

**Test:** "leaving the screen during the microphone prompt records nothing" in `crates/shardfeed-cli/web/tests/drafts.spec.js`.
