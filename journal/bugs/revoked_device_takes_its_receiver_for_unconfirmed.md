# A revoked device handed nothing over to a device that was recovered later

**Status:** fixed. **Found by** simulation seed 52003105 with `--faults partition,crash,restore,roster-change,roster-change,device-change,device-change`.

**Symptom.** A revoked device's message was neither shown nor listed, although it had sessions with the new primary.

**Cause.** Its roster had a revocation that requires the user's other devices to be confirmed. The new primary's `ConfirmDevice` reaches no removed party, so the sender took it for barred and cancelled each handover.

**Fix.** The sender accepts the certificate in the receiver's `Hello` if the roster would accept it in a `ConfirmDevice`.

**Test.** The lab's script of this name.
