# A handed-over key misses the invitee of a newcomer that has left

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** as in [handover_key_is_sealed_only_to_leavers](handover_key_is_sealed_only_to_leavers.md), but the newcomer invites another user and leaves before it meets the
mirror. That user cannot open the handed-over message.

**Cause:** the mirror had the invitations only of inviters that had asked it for a secret. The former member also heard of a request only in its
own removal checks, which end after about six days.

**Fix:** a device that signs an invitation first writes its own into its membership log, as an annotation that no roster reads. A mirror thus
has every chain. It also asks each former member that may hold a requested secret for a check, through that user's inbox.

**Cost and limits:** one entry per inviter. A chain has at most 128 invitations. It breaks at an inviter that ran an earlier build, or that has its group only from the
keyring, unless that user has asked the mirror for a secret. Some holder of the secret must still come online.

**Test:** `former_member_supplies_a_key_after_its_last_check_and_any_number_of_inviters`, and the script of this name in `tests/reproductions/fixed`.
