# A leaver's messages stayed hidden with a mirror of an earlier build

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** A leaver discarded its copy before it appended the departure. A mirror of 0.4.0 wrote no witness, so the members showed none of its confirmed messages.

**Cause.** A regression of eb8bc51, which cut off a log of the leaving device that the departure did not name.

**Fix.** That change is undone, which reopens a part of [removed_party_keeps_authority](removed_party_keeps_authority.md).

**Test.** `tests/reproductions/fixed/departure_after_purge_marks_history_late.py` shows that such a departure needs no witness.
