# The eighth chunked request got status 429

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Eight requests of 34 bytes exceeded the limit of 512.

**Cause:** A body of unknown length counted as the largest.

**Fix:** It acquires permits as its bytes arrive.

**Test:** `small_chunked_requests_count_once_each` and `a_chunked_body_counts_as_its_bytes_arrive`.
