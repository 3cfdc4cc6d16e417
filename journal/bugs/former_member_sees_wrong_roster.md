# A former member saw a wrong roster

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Members read "Invited", and a removed user read "Member".

**Cause:** The device has deleted the logs that show who joined, and gets no further changes.

**Fix:** Only a member sees the roster; others see why they are none.

**Test:** "a former member sees no roster" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
