# A retry after a rejoin published twice

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** A message was repeated with its idempotency key between a rejoin and the arrival of the history, and appeared twice. A regression since fc745e9.

**Cause:** A missing log counted as dropped by a rebuild.

**Fix:** Only a publication from before the last rebuild can count as lost.

**Test:** `tests/reproductions/fixed/retry_after_rejoin_publishes_twice.py`.
