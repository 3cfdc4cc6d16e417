# A recovery excluded a current member

**Status:** fixed. The new phone stays `joining` in this sequence, see [stale_removal_list_blocks_recovery](stale_removal_list_blocks_recovery.md).

**Found by** an independent check of the fixes for devices at 420ce23b, by a model that wrote none of the code.

**Symptom.** A thief's undelivered exclusion, or one that a restore undid, stayed in the keyring. A later recovery made the only other member `excluded`, and nobody could invite it again.

**Cause.** A regression of ecaabfb1, which signed a new notice on the word of the list of removed parties.

**Fix.** That rule is undone. Correcting the list would not suffice, because the device can be lost before the correction reaches a relay.

**Test.** `tests/reproductions/fixed/recovery_excludes_current_member.py`.
