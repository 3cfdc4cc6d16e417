# A removed relay returned after a reload

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A browser device connected again to the relay that serves its app, after the user had removed it.

**Cause:** Each start configures that relay, and a browser has no configuration file in which to remove it.

**Fix:** A browser device stores each removal until the user adds the address again. The app's files still come from that relay.

**Test:** `tests/reproductions/fixed/removed_relay_returns_after_reload.mjs`.
