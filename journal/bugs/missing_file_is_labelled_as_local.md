# A file that the device lacked was "Only on this device"

**Status:** fixed.

**Symptom:** After a recovery and the revocation of the old phone, a post with a file of 30 MB had that label.

**Cause:** The app derived the label from `stored_elsewhere` alone.

**Fix:** An entry has `lacks_file` while one of its files is neither here nor confirmed by another node, and the app says that.

**Test:** `recovered_device_reports_that_it_lacks_a_file_of_the_revoked_one` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`.
