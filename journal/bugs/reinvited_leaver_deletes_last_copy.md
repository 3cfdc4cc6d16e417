# A leaver that was invited again deleted the last copy of a message

**Status:** obsolete. No handover restores a payload any more ([late-deletions.md](../late-deletions.md)); the fix and its test are deleted.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** The user undid a revoked device's deletion after a new invitation. The admin ignored the payload and confirmed the handover.

**Cause.** A regression of 3bab8d0. A deletion was void only while its user was off the roster, which includes invitees.

**Fix.** It is void until the user has a message log in the new admission.

**Test.** `leaver_that_is_invited_again_hands_over_an_undone_deletion`.
