# A clock before 1970 breaks the HTTP API

**Status:** fixed.

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Under libfaketime, the node runs but resets each API connection. Linux refuses to set such a clock.

**Cause:** httpdate panics on a time before the epoch, and hyper 1.13.1 formats the date on every poll of a server connection,
also with `auto_date_header(false)`.

**Fix:** `patches/httpdate` replaces that crate by the one type that hyper uses, which formats with jiff and clamps the time.

**Test:** `tests/reproductions/fixed/clock_before_1970_breaks_api.py`.
