# A migration without room left a store that no release opened

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** With 4 MiB free, an upgrade from 0.1.0 committed the new version and then failed at every start.

**Cause.** Running out of space while deleting the old indexes was fatal, although the store does not need that step.

**Fix.** All schema changes are one transaction. The deletion halves its slices until one fits, and on a full disk leaves the rest to the next start.

**Test.** `tests/reproductions/fixed/migration_without_room_strands_store.py`.
