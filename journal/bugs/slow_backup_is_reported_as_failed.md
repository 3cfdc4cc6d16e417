# A slow backup was reported as failed

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After 600 s, `backup` exited with "cannot reach the node" while the node kept copying.

**Cause.** The client's response timeout applied to every call.

**Fix.** `backup` and `storage check` wait without one. In one run with an fsync delayed by 630 s, the command succeeded.

**Test.** `tests/reproductions/fixed/slow_backup_is_reported_as_failed.py` checks the timeout of the command's socket. `backup_outlasts_response_timeout.py` beside it delays an fsync by 630 s, for which `TIMEOUT_S` of `run.py` rose from 600 to 900.
