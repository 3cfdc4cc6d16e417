# "Withdraw the request" withdrew nothing

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Admins kept the request and could invite the user.

**Cause:** The call only removes the request from the device.

**Fix:** The button reads "Stop waiting", and its dialog says that admins may still see the request.

**Test:** "ending a request to join says that admins may still see it" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
