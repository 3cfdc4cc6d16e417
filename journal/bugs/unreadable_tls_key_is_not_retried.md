# A TLS key that was briefly unreadable was not read again

**Found by:** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom:** After a renewal followed by `chmod`, the relay kept the earlier certificate.

**Cause:** A failed read saved the modification times, which `chmod` does not change.

**Fix:** Each connection repeats a failed read.

**Test:** `tests/reproductions/fixed/unreadable_tls_key_is_not_retried.py`.
