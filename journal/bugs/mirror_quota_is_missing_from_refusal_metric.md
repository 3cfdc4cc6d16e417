# The refusal metric omitted the mirror quota

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** `peers_refused_for_space` was 0 while a full mirror refused messages.

**Cause:** The gauge did not add `mirror_full`.

**Fix:** It does.

**Test:** `tests/reproductions/fixed/mirror_quota_is_missing_from_refusal_metric.py`.
