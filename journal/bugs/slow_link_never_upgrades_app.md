# A slow link never installed a new release

**Status:** open for an upgrade from 0.3.0 or earlier within one opening of the app.

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** At 44 kbit/s the download started again about every five minutes.

**Cause:** The whole release had to arrive within one `install` event, which Chromium ends after five minutes.

**Fix:** The service worker keeps finished files and each 256 KiB of the engine, and the next attempt fetches only the missing
parts. An open page starts that attempt by itself. Range requests failed as a fix: Chromium's cache did not resume the compressed
response. Left: a page of release 0.3.0 or earlier does not retry, so below about 64 kbit/s its user must open the app again after
each five minutes.

**Test:** `crates/shardfeed-cli/web/tests/updates.spec.js`. `tests/reproductions/open/slow_link_never_upgrades_app.mjs` shows what
is left.
