# A bundle silently omits a group without a current key

**Found by:** an independent check of earlier leads at fc745e9, by a model that wrote none of the code.

**Symptom:** After a departure, a mirror's export of the group succeeded and was empty. Later exports with `--after` skipped those
entries too.

**Cause:** The export skipped a group without a current key, after it had saved its cursor.

**Fix:** The exporter draws a key for this bundle and seals it to the devices on its roster, as it does with a new epoch's key. No
operation commits to it, so readers do not store it. The format is unchanged.

**Test:** `tests/reproductions/fixed/bundle_omits_group_without_key.py`.
