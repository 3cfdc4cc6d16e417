# A departure after a purge made the leaver's messages late

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** A device deleted its messages after the handover and appended its departure afterwards. Every member then marked all of them `late`.

**Cause.** A regression of eb8bc51, which cut off a log of the leaving device that the departure did not name.

**Fix.** That change is undone, which reopens a part of [removed_party_keeps_authority](removed_party_keeps_authority.md).

**Test.** `tests/reproductions/fixed/departure_after_purge_marks_history_late.py`.
