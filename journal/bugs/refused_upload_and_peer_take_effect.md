# A refused upload or peer takes effect

**Status:** fixed.

**Found by:** an independent check of the operator's tools and storage at 5727263, by a model that wrote none of the code.

**Symptom:** on a nearly full disk, an upload and the addition of a peer got 507. The file stayed for good, and the peer was dialled until the next start.

**Cause:** both change state outside the database before the commit, and nothing undid that when the commit failed.

**Fix:** a refused upload removes its file unless an entry or an earlier upload has the same one. A concurrent upload of that content fails instead of
returning the id of a removed file. The engine keeps the previous settings of each added or removed peer until the commit, and restores them after a failure.

**Test:** `tests/reproductions/fixed/refused_upload_and_peer_take_effect.py`.
