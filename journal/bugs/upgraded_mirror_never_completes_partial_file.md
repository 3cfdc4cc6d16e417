# An upgraded mirror never completed a partial file

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** a mirror of 0.3.0 was upgraded during an upload. It never kept that file, and other members got 404.

**Cause:** the partial file has no checksums. Its header was rejected only after the verifier had accepted it, so no download requested it again, as in
[a repair](mirror_confirms_unreadable_file_after_repair.md).

**Fix:** the checksum is compared first. Such an upload starts again.

**Test:** `tests/reproductions/fixed/upgraded_mirror_never_completes_partial_file.py`.
