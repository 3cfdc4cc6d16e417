# A refused body was reported as an unreachable node

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** `post-batch` above 32 MiB printed "Broken pipe" instead of the limit.

**Cause:** The server closed the socket with unread input, which resets it.

**Fix:** After any response that ends a connection, the server discards input for up to 30 s.

**Test:** `tests/reproductions/fixed/large_batch_reports_unreachable_node.py`.
