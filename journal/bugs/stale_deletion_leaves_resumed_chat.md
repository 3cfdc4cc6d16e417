# Deleting an ended chat on a stale device leaves the resumed one

**Status:** open. No fix was attempted. The deletion would have to wait for the user's settings, and yield to an announced head that the device lacks.

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** One device had invited the partner again. After the deletion on another, both left the chat.

**Cause.** `delete_chat` checks only the local state, and shares a departure.

**Test.** `tests/reproductions/open/stale_deletion_leaves_resumed_chat.py` is expected to fail.
