# A handed-over key misses the invitee of a newcomer that has left

**Status:** open.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** as in [handover_key_is_sealed_only_to_leavers](handover_key_is_sealed_only_to_leavers.md), but the newcomer invites another user and leaves before it meets the
mirror. That user cannot open the handed-over message.

**Cause:** by reading, `list_invitations` shows the former member only invitations whose signer is on that member's roster, and no chain of them.

**Fix:** none was tried.

**Test:** `tests/reproductions/open/handover_key_misses_invitee_of_departed_newcomer.py`, which is expected to fail.
