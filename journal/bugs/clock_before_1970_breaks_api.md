# A clock before 1970 breaks the HTTP API

**Status:** not a supported state.

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Under libfaketime, the node runs but resets each API connection. Linux refuses to set such a clock.

**Cause:** httpdate panics on a time before the epoch, and hyper 1.13.1 formats the date on every poll of a server connection,
also with `auto_date_header(false)`.

**Decision:** Release 0.4.0 replaced that crate with a patched one. The patch and its script were deleted, because only
libfaketime can produce such a clock.
