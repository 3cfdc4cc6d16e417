# A removed relay returned after a link

**Status:** fixed.

**Found by:** an independent check of the fixes to the clients at 6336cc48, by a model that wrote none of the code.

**Symptom:** A new browser device that had removed the relay of its origin connected to it again after it was linked.

**Cause:** Joining an account deletes all values but those of the machine, and [the removals](removed_relay_returns_after_reload.md) were not among those.

**Fix:** They are retained like the saved peers.

**Test:** `tests/reproductions/fixed/removed_relay_returns_after_join.mjs`.
