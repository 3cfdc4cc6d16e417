# Firefox erases the account on a small full disk

**Status:** fixed. An origin near its quota needs its relay to open.

**Found by:** the model that fixed [the start on a full disk](firefox_does_not_start_on_full_disk.md).

**Symptom:** On a full disk of 250 MiB, opening the app after a minute's pause deleted all data of the origin, although its storage was persistent. On a full disk of 5.2 GB nothing was lost (one run).

**Cause:** When a service worker fails to answer a navigation, Firefox clears an origin that has less than 400 MiB of quota left. With `dom.serviceWorkers.mitigations.group_usage_headroom_kb` at 0 the account survives. By that rule an origin near its quota on a larger full disk is also at risk; that was not run.

**Fix:** In Firefox, an origin with less than 500 MiB of quota left unregisters its service worker and installs none. The page checks this at its start and every 5 s.
That needs no network, and also covers storage that is not persistent.

Release 0.4.0 installed a worker without a fetch handler instead, which had to come from the relay, and only for persistent storage. Other origins unregistered after the first failure, and were still erased in 1 of 7 runs.

A service worker that answers from the network when its cache fails was built first, and did not help: its own script is in that cache.

The script without persistence still failed at random after this fix. Nothing was erased in the logged runs: Firefox [refused to open the files](firefox_second_start_on_full_disk_fails.md).

**Test:** `firefox_erases_*_on_full_disk.mjs` and `firefox_nears_quota_offline.mjs` in `tests/reproductions/fixed`.
The two without persistence open three tabs at once, so that no page can unregister the worker between the failures. They also fail if a worker is active.
Release 0.4.0 failed 6 of 6 runs of each. Offline it showed a new account in all. Online it did so in one, and did not start in five.
`tests/reproductions/open/firefox_near_quota_needs_relay.mjs` shows the cost, and is expected to fail.
