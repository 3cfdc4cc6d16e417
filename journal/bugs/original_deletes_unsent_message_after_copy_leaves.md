# A device deletes an unsent message after its copy leaves

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups at c458fb5, by a model that wrote none of the code.

**Symptom:** a directory was copied and both ran. The user left on the copy, the admin declined the original's earlier offline message, and the original deleted it.

**Cause:** a regression of e1d8a23, which took the copy's cut-offs for those of the original.

**Fix:** that change is undone, which reopens a part of [removed_party_keeps_authority](removed_party_keeps_authority.md).

**Test:** `tests/reproductions/fixed/original_deletes_unsent_message_after_copy_leaves.py`.
