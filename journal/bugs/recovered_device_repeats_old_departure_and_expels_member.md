# A recovered device repeated an old departure and expelled a member

**Status:** fixed.

**Found by** an independent check of the fixes for departures at b5a60e6, by a model that wrote none of the code.

**Symptom.** A member invited a user and left under 0.3.0. After the upgrade its new phone repeated the departure to a stale member, and the invitee became `excluded`.

**Cause.** A regression of b5a60e6, which required announced heads only of an admin.

**Fix.** The primary repeats a departure only if the leaving device has published its report, which follows all of its heads.

**Test.** `tests/reproductions/fixed/recovered_device_repeats_old_departure_and_expels_member.py`.
