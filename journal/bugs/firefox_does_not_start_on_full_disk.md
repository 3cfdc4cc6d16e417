# A device in Firefox did not start on a full disk

**Status:** fixed.

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** Every start failed with "acquire sync access handle: UnknownError", and the page did not name the cause.

**Cause:** Firefox needs free space to open a file of the origin for synchronous access.

**Fix:** In Firefox the origin keeps eight files of 512 KiB. When a file fails to open, the worker deletes one and tries again at once. A successful start creates them again if there is room. If none is left, the page asks the user to free space. [A second start](firefox_second_start_on_full_disk_fails.md) needed another fix.

**Test:** `tests/reproductions/fixed/firefox_does_not_start_on_full_disk.mjs` and `firefox_loses_reserve_while_engine_loads.mjs`.
It once failed with `ENOSPC`, because Firefox wrote between its measurement of the free space and its own write. It now fills the disk with the driver's function, which allows for that.
