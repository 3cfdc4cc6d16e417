# A relay's rollback stopped its browser devices

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** The browser installed the earlier release, which refused the migrated store at every start.

**Cause:** Every release served its service worker at one path, so any other release counted as an update.

**Fix:** The path names the store version, and a relay serves only those that it can open. The device keeps the newer release and
its data, and says that the relay must upgrade. If the relay was rolled back before the store is migrated, the device returns to
the relay's release. A copy of the old store was rejected, because it would hide entries written since. A device that first
started the new release offline still had it under the earlier path, and installed the earlier one after a rollback. A worker under an earlier
path now serves the earlier release until the page has registered the new path, which costs one more reload per upgrade.

**Test:** `tests/reproductions/fixed/relay_rollback_stops_browser_devices.mjs`. `early_relay_rollback_stops_browser_devices.mjs`
and `offline_start_before_relay_rollback_stops_browser_devices.mjs` beside it have the other orders.
