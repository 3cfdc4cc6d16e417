# A leaver deleted the target of a late deletion that it had not received

**Status:** fixed.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom.** A device revoked another and left while offline. The revoked one had deleted a message on all members. The leaver then deleted the last copy.

**Cause.** A handover compared heads, and the receiver held the entry only in erased form.

**Fix:** leaving deletes nothing, so the leaver keeps its copy, and can undo the deletion after a new admission. Release 0.4.0 instead had the receiver list
what it had erased; see [late-deletions.md](../late-deletions.md).

**Test:** the script of this name in `tests/reproductions/fixed`.
