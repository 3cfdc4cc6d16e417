# A nearly full disk prevented a start

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** With 64 KiB free, every start exited with "the disk is full".

**Cause.** `Engine::open` returned the error of its first step, which also runs background work.

**Fix.** A node that has an identity starts although that commit fails; the reload repeats its writes. A renewed incarnation waits in memory for the first commit that succeeds. Damage that a start finds late is rebuilt in that start.

**Test.** `tests/reproductions/fixed/nearly_full_disk_prevents_start.py`.
