# A leaver's bundle omits the group

**Status:** fixed.

**Found by:** an independent check of the clients and connectors at 5727263, by a model that wrote none of the code.

**Symptom:** after leaving without a link, `bundle export --group` succeeded with an empty file, so neither the last messages nor the departure could be carried.

**Cause:** the options accepted any listed group, and the export skipped each of which the device was no member.

**Fix:** a group that the user left is exported until its handover ends. Naming any other group without membership fails. The script was made
stricter: it no longer accepts a refusal.

**Test:** `tests/reproductions/fixed/bundle_omits_group_in_handover.py`.
