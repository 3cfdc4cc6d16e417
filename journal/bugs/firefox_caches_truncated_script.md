# Firefox caches a truncated script

**Status:** fixed.

**Found by:** a model that read the service worker, which checked only the size of the engine.

**Symptom:** A connection that closed during the installation left half of a script in the release's cache. The app then did not start (3 of 3 runs).

**Cause:** Firefox ends a truncated Brotli body without an error, so `Cache.put` succeeds.

**Fix:** The relay states each file's uncompressed size in the header `decoded-length`. The service worker compares it before it caches a file, and repeats a short one once without the HTTP cache.
A table of sizes in the worker's script would need no header, but would refuse every file that a reverse proxy rewrites.

**Test:** `tests/reproductions/fixed/firefox_caches_truncated_script.mjs`.
