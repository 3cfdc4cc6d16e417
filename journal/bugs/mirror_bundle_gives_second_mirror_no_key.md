# A mirror's bundle gave another mirror no key after a departure

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** The second mirror stored the last message without its key package. A member that reached only that mirror never showed it, and its `waiting_for` was null.

**Cause:** A mirror has no current key between a departure and the next epoch, and draws one for the export. Only a leaver then added its epoch keys
and authenticated the packages with a key that the importer knows.

**Fix:** Every exporter that draws a key does so. If several users have left in turn, no key is safe, and the rule of
[mirror_refuses_key_in_bundle_after_revocation](mirror_refuses_key_in_bundle_after_revocation.md) applies. `waiting_for` still reports `key` only for an epoch whose sync key the member holds.

**Test:** `mirror_bundle_gives_second_mirror_no_key.py` and `mirror_bundle_lacks_key_after_two_departures.py` in `tests/reproductions/fixed`.
