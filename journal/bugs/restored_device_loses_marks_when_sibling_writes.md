# A restored device lost its receipts when another device wrote

**Status:** fixed.

**Found by** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom.** After a restore or rebuild, each message of the user's other device cleared `stored_elsewhere` for all of the user's messages in that group, and `waiting_for` could stay `delivery`.

**Cause.** `review_returned_entries` took every forwarded log of the user for one that this device had sent before its rollback, and requested no new receipt.

**Fix.** Only a log of this device counts, and it requests a receipt. A copy that runs beside its original still loses the marks after each message of the original, until that receipt arrives.

**Test.** `restored_device_keeps_its_receipts_when_another_device_writes` in `crates/shardfeed-node/tests/node/identity/restores.rs`.
