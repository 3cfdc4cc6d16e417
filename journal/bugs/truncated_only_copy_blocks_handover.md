# A truncated only copy of a file kept a handover open

**Status:** fixed.

**Found by:** the developers, as the remainder of [corrupt_only_copy_blocks_handover](corrupt_only_copy_blocks_handover.md).

**Symptom:** A leaver whose only copy of a file was truncated, or deleted from the disk while the node ran, stayed at `waiting_for: delivery`.

**Cause:** The storage reported missing bytes like a read error, which may be temporary.

**Fix:** `BlobStorage::is_range_missing` tells them apart, and a missing block counts as a corrupt one. A file is not missing while its whole directory is.

**Test:** `only_copy_with_missing_bytes_does_not_block_a_handover`; `tests/reproductions/fixed/truncated_only_copy_blocks_handover.py` also checks that a file outlasts a read error.
