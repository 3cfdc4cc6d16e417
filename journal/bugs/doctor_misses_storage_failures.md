# `doctor` missed storage failures and reported a past one

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** It said nothing while every fsync failed or no file fitted, and reported `disk_full` after space had been freed.

**Cause.** `disk_full` was only the result of the last commit.

**Fix.** A failed fsync and a file that does not fit set it too. While it is set, each step reads the free space, and clears it once 8 MiB were freed on a disk that was short of space. Without that condition, another program's deletions hid a failing fsync.

**Test.** `tests/reproductions/fixed/doctor_misses_storage_failures.py`.
