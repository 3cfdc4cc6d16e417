# A leaver's bundle export expelled a member

**Status:** fixed.

**Found by** an independent check of the fixes for departures at b5a60e6, by a model that wrote none of the code.

**Symptom.** A user left on an offline phone and exported a bundle. The member whom its tablet had invited became `excluded`.

**Cause.** A regression of b5a60e6. The export appended the departure with the phone's stale cut-offs, and no member's operations had arrived first.

**Fix.** An export appends a departure only if the user never had another device and the store was never restored. That reopens a part of [bundle_omits_departure](bundle_omits_departure.md).

**Test.** `tests/reproductions/fixed/bundle_export_of_leaver_expels_member.py`.
