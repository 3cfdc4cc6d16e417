# A clock before 1970 breaks the HTTP API

**Status:** open

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Under libfaketime, the node runs but resets each API connection. Linux refuses to set such a clock.

**Cause:** httpdate panics on a time before the epoch.

**Fix:** None. `auto_date_header(false)` cannot help: by its source, hyper 1.13.1 formats the date on every poll of a server connection. A fix needs a patched hyper or httpdate.

**Test:** `tests/reproductions/open/clock_before_1970_breaks_api.py`.
