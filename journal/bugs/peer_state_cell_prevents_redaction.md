# A peer's key kept recovered posts in a damaged database

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** If a peer's key started with a byte of 0 to 3, one user's posts stayed in `damaged-N` after a block.

**Cause:** An index cell of `peer_states` decodes as a topic, and replaced the real topic with the same row id.

**Fix:** The redaction tries every candidate of a topic, as the salvage does.

**Test:** `tests/reproductions/fixed/peer_state_cell_prevents_redaction.py`.
