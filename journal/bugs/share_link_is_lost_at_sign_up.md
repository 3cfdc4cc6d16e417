# A share link did not lead a new user to the profile

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The sign-up ended at an empty timeline, and a native member's link named 127.0.0.1.

**Cause:** The first start replaced the route, and a native device did not report the web port of its relay.

**Fix:** The phrase screen continues to the route, and the status has `relay_web_address`.

**Test:** "a native member's link opens the profile after a sign-up in the relay's app" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
