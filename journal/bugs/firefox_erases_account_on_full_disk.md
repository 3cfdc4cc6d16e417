# Firefox erases the account on a small full disk

**Status:** fixed for persistent storage that was online near its quota. Open for an origin that still has its offline copy.

**Found by:** the model that fixed [the start on a full disk](firefox_does_not_start_on_full_disk.md).

**Symptom:** On a full disk of 250 MiB, opening the app after a minute's pause deleted all data of the origin, although its storage was persistent. On a full disk of 5.2 GB nothing was lost (one run).

**Cause:** When a service worker fails to answer a navigation, Firefox clears an origin that has less than 400 MiB of quota left. With `dom.serviceWorkers.mitigations.group_usage_headroom_kb` at 0 the account survives. By that rule an origin near its quota on a larger full disk is also at risk; that was not run.

**Fix:** In Firefox, an origin with persistent storage and less than 500 MiB of quota left installs a service worker without a fetch handler, so no request can fail in it. The page checks
this every 5 s. The cost is that such a device needs its relay to open. The change of worker needs the relay too, so a device that nears its quota while offline stays at risk until it is online.

At first the rule also covered storage that is not persistent. Such an origin has a fifth of the quota, and `full_browser_quota_refuses_deletions` then failed because the app did not start offline.
It keeps its offline copy and the risk; the app tells its user that the browser may delete the data.

Such an origin was erased in 1 of 3 runs that opened the app three times online. A page that Firefox has loaded from the network despite an active worker now unregisters that worker if the
origin is near its quota, which should end the count of failures at one. That is not enough: the account was erased again in 1 of 7 runs, for a reason that was not traced. Offline, no script of the app runs between the failures, and only giving up the offline copy prevents them.

A service worker that answers from the network when its cache fails was built first, and did not help: its own script is in that cache.

**Test:** `tests/reproductions/fixed/firefox_erases_account_on_full_disk.mjs`. In `tests/reproductions/open`, `firefox_erases_unpersisted_account_on_full_disk.mjs`, which depends on timing, and
`firefox_erases_offline_account_on_full_disk.mjs` show the remaining loss, and `firefox_near_quota_needs_relay.mjs` the cost. They are expected to fail.
