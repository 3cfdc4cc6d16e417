# The first start skipped steps and accepted a wrong port

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** Switching the language skipped the relay, mirror and phrase steps. A wrong port gave no error.

**Cause:** The step was held only in memory, and adding a peer does not wait for its connection.

**Fix:** The step is kept in session storage, and the relay step waits for the connection or its error.

**Test:** "the first start survives a change of language, and reports a wrong port" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
