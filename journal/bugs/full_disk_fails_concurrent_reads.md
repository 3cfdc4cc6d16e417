# Reads failed beside a write on a full disk

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** About 40% of timeline requests got status 507 while another client retried a post.

**Cause.** A read that ran after a write in the same step got the error of their commit.

**Fix.** With less than 64 MiB free, each call's writes are committed before the next call runs. The cost there is one fsync per call instead of one per step.

**Test.** `tests/reproductions/fixed/full_disk_fails_concurrent_reads.py`.
