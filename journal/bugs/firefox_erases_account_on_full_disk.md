# Firefox erases the account on a small full disk

**Status:** open.

**Found by:** the model that fixed [the start on a full disk](firefox_does_not_start_on_full_disk.md).

**Symptom:** On a full disk of 250 MiB, opening the app after a minute's pause deleted all data of the origin, although its storage was persistent. On a full disk of 5.2 GB nothing was lost (one run).

**Cause:** When a service worker fails to answer a navigation, Firefox clears an origin that has less than 400 MiB of quota left. With `dom.serviceWorkers.mitigations.group_usage_headroom_kb` at 0 the account survives. By that rule an origin near its quota on a larger full disk is also at risk; that was not run.

**Fix:** A service worker that answers from the network when its cache fails was built, and did not help. The worker's own script is in that cache, so it probably never starts. Without a service worker the app would not open offline.

**Test:** `tests/reproductions/open/firefox_erases_account_on_full_disk.mjs` is an expected failure.
