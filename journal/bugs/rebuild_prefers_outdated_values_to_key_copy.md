# A rebuild preferred outdated values to the key copy

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** After a kill and one zeroed sector in the middle of the write-ahead log, an epoch secret was lost although `store.keys` had it, and a confirmed message became unreadable.

**Cause:** For a lost frame the rebuild read an earlier version of the page. Its rows have valid checksums, and overrode the copy.

**Fix:** `store.keys` ends with the salts and length of the log at its writing. If the log has lost frames, only pages written after that point override the copy.
[A browser's key copy](browser_rebuild_prefers_outdated_values.md) got the mark later.

**Test:** `tests/reproductions/fixed/rebuild_prefers_outdated_values_to_key_copy.py`.
