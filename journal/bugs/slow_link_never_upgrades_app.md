# A slow link never installed a new release

**Status:** the download now completes in one opening, but not within the 450 s of the original script.

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** At 44 kbit/s the download started again about every five minutes.

**Cause:** The whole release had to arrive within one `install` event, which Chromium ends after five minutes.

**Fix:** The service worker keeps finished files and each 256 KiB of the engine, and the next attempt fetches only the missing
parts. An open page starts that attempt by itself. Range requests failed as a fix: Chromium's cache did not resume the compressed
response. A page of release 0.3.0 or earlier does not retry. After four minutes the new worker therefore activates as a transitional one: the page
reloads once, and gets the earlier release behind a script that continues the download. Left: at 44 kbit/s that took 516 s (one run). The release has
grown to over 2.4 MB, which alone takes 440 s, and its parts compress worse than the whole.

**Test:** `crates/shardfeed-cli/web/tests/updates.spec.js` and `tests/reproductions/fixed/slow_upgrade_continues_in_earlier_page.mjs`.
`tests/reproductions/open/slow_link_never_upgrades_app.mjs` shows what is left.
