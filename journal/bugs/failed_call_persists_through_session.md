# A failed call took effect through a control session

**Found by:** seed 215 of the simulation, once revoked devices kept their control channels open.

**Symptom:** A refused call to leave a group left it nevertheless, and the device later deleted its messages.

**Cause:** A rollback closes all service circuits before the state in memory is reloaded. A control session that had its
verdict then finished on that stale state, and saved the group's record with the changes of the failed call.

**Fix:** The control sessions are discarded before their circuits close.

**Test:** `failed_call_during_an_upload_changes_nothing`.
