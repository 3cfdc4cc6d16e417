# A moved relay that was replaced at its first address was not reported

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** `key_changed` stayed false, so neither the app nor `doctor` offered the new key. A regression of b4a6be3.

**Cause:** Any other key at the first address of a moved relay was taken for that of an unrelated node.

**Fix:** A key counts as unrelated only if the relay has answered elsewhere since that key appeared, which the node saves. If
another node takes the first address while the relay is down, the two cases look the same, and the key change is reported until
the relay answers.

**Test:** `tests/reproductions/fixed/relay_replaced_at_first_address_is_not_reported.py`.
