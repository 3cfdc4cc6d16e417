# A leaver deleted the last copy of a message on the receipt of an earlier release

**Status:** obsolete. No handover restores a payload any more ([late-deletions.md](../late-deletions.md)); the fix and its test are deleted.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** The user undid a late deletion after leaving. A member that ran 5727263 ignored the payload and confirmed the handover.

**Cause.** A regression of 3bab8d0. A receipt did not show that the receiver restores payloads.

**Fix.** Such a leaver sends `RequireErasures`, which an earlier release cannot decode. Its handover waits for a receiver that has been upgraded.

**Test.** None in the repository, because it takes a binary of 5727263. In the finder's script the leaver now keeps the message. That script's final check still fails:
its user joins again right after the member's upgrade, before a handover has restored the message.
