# A device at its storage limit said "Syncing"

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The label stayed although the device refused the entries.

**Cause:** The app read only the refusals by peers.

**Fix:** It says "Storage full" and links to the limit.

**Test:** "a device that refuses entries at its storage limit says so" in `crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
