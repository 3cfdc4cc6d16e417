# The group of a retired device waited for its history

**Status:** fixed.

**Found by:** an independent check of devices at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A retired tablet handed over a group without other members. The phone showed its messages, and `waiting_for` stayed `history`.

**Cause:** Only the handover of another user's live device counted as the history.

**Fix:** That of a removed device of the same user counts too, if no other device or member has a log in the group.

**Test:** `tests/reproductions/fixed/group_of_retired_device_waits_for_history.py`.
