# A bundle of a merged chat omits half of it

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** `bundle export --group` of a direct chat that both users had started omitted the messages under its other id.

**Cause:** The export took the ids as given.

**Fix:** It exports every group that is merged with a named one.

**Test:** `tests/reproductions/fixed/bundle_omits_half_of_merged_chat.py`.
