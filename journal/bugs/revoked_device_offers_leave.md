# A revoked device offered to leave a chat

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Leave answered "You were removed from this group".

**Cause:** The button ignored the state of the device.

**Fix:** A revoked or suspended device has no such button.

**Test:** "a revoked device does not offer to leave a chat" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
