# A slow link never installed a new release

**Status:** fixed up to the link's capacity. The original script passed twice, once with 2 s to spare, so it stays an expected failure.

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** At 44 kbit/s the download started again about every five minutes.

**Cause:** The whole release had to arrive within one `install` event, which Chromium ends after five minutes.

**Fix:** The service worker keeps finished files and each 256 KiB of the engine, and the next attempt fetches only the missing
parts. An open page starts that attempt by itself. Range requests failed as a fix: Chromium's cache did not resume the compressed
response. A page of release 0.3.0 or earlier does not retry. After four minutes the new worker therefore activates as a transitional one: the page
reloads once, and gets the earlier release behind a script that continues the download. That took 516 s at 44 kbit/s, because the parts are 22% larger than the whole.
The transitional worker now keeps its one stream after the installation, while the page keeps it running. Parts are fetched only after a stall of 60 s or a closed page. That took 448 s (one run, under load).

Little more is possible. The link carries 2,475,000 bytes in 450 s. The engine is 2,310,544 bytes with the strongest Brotli, and the 60 other files that changed since 0.2.0 are
at least 88,827: 436 s before any header. `wasm-opt -Oz` made the compressed engine larger. The script's proxy limits each connection, so parallel downloads would pass it without helping a real link.

**Test:** `crates/shardfeed-cli/web/tests/updates.spec.js`, `tests/reproductions/fixed/slow_upgrade_continues_in_earlier_page.mjs` with shortened timeouts, and `app_upgrade_completes_on_slow_link.mjs` with the real ones.
`tests/reproductions/open/slow_link_never_upgrades_app.mjs` fails whenever the release outgrows the link.
