# A slow call replaced the screen that the user had opened

**Status:** fixed.

**Found by:** a failure of the browser test "a cancelled invitation and a block are described" under load, by a model.

**Symptom:** The user accepted an invitation and opened a profile. The app then switched to the group.

**Cause:** Opening a group, leaving one and confirming the phrase each changed the screen after their call, wherever the user was by then.

**Fix:** They change it only if the user is still on the screen where the call began.

**Test:** "a slow acceptance leaves the user on the screen that was opened meanwhile" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
