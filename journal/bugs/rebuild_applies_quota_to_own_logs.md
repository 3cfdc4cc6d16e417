# A rebuild applied the author quota to the user's own logs

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A device with 102,000 logs lost about 1,600 intact entries.

**Cause.** The salvage imported under the default policy, without an owner.

**Fix.** It imports without per-author limits.

**Test.** `tests/reproductions/fixed/rebuild_applies_quota_to_own_logs.py`.
