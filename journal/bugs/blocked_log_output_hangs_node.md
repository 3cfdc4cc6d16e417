# Blocked log output stopped the node

**Found by:** an independent check of field conditions at fc745e9, by a model that wrote none of the code.

**Symptom:** After Ctrl-S on its terminal, the node answered no call and synced nothing.

**Cause:** The engine's thread wrote to standard error.

**Fix:** Another thread writes the log. A log call waits at most 100 ms for it, and not at all while the output is blocked. Lines beyond a queue of 10,000 are dropped.

**Test:** `tests/reproductions/fixed/blocked_log_output_hangs_node.py`.
