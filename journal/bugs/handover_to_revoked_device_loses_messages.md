# A handover to a revoked device lost the messages

**Found by:** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom:** A leaver deleted its messages on the receipt of a phone that had been revoked elsewhere. No member got them.

**Cause:** A revoked device closed its control channels and passed nothing on.

**Fix:** It identifies itself with the certificate of its revocation and hands over. The receiver takes other users' data only,
and gives it nothing. A revoked device that never connects again is a lost disk, as before.

**Test:** `revoked_device_delivers_a_leavers_data_and_nothing_of_its_own`.
