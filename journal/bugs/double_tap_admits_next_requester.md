# A double tap on Admit admitted two people

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The next requester joined and could read the history.

**Cause:** The next card moved under the finger.

**Fix:** The buttons are disabled for 700 ms after the list changes.

**Test:** "a double tap on Admit admits one person" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
