# The test of cleared site data failed once

**Status:** fixed in the test.

**Found by:** a run of the browser tests, by a model.

**Symptom:** "cleared site data is a wiped device that recovers by phrase" failed once. 60 repetitions under load passed.

**Cause:** The test recovered the account through the API while the app was still starting. An app that has read the old status and then finds the new account reloads, as it should, and that ends
the test's next call. With a random delay of the app's start, 1 of 36 runs failed with "Execution context was destroyed". Whether the first failure had that message is unknown.

**Fix:** This test and the one that links a device join while the app starts in a second tab, which must reach a screen. Their calls use a first tab that has started.

**Test:** `crates/shardfeed-cli/web/tests/browser-device.spec.js`.
