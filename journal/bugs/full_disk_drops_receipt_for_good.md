# A full disk dropped a receipt for good

**Status:** fixed.

**Found by:** an independent check of the latest fixes at d3eb3b1, by a model that wrote none of the code.

**Symptom:** Entries that peers stored while the disk was full never became `stored_elsewhere` on that link.

**Cause:** A full node [keeps its links](full_disk_invitation_resets_all_links.md) when a write fails, and a session reports a receipt once.

**Fix:** If the handling of any input was rolled back, the node reopens its links once the disk has room. That costs one reconnection of each peer. It also repeats a rolled-back reset of receipts.

**Test:** `tests/reproductions/fixed/full_disk_drops_receipt_for_good.py`.
