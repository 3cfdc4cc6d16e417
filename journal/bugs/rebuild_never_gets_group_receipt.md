# A rebuilt store never got its receipts back

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After a rebuild, a group waited for `delivery` until the device wrote again.

**Cause.** The rebuild marked the group as unconfirmed without requesting a receipt.

**Fix.** Each new link requests a receipt for every topic that has unconfirmed writes and another possible holder.

**Test.** `tests/reproductions/fixed/rebuild_never_gets_group_receipt.py`.
