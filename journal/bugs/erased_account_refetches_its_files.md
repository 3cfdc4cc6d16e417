# An erased account fetched its files again

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** After a join with `discard`, the device fetched the erased user's upload from a mirror, and kept it after its message was deleted.

**Cause.** `replace_identity` kept the file references.

**Fix.** It deletes them.

**Test.** `tests/reproductions/fixed/erased_account_refetches_its_files.py`.
