# Deleting an ended chat on a stale device left the resumed one

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** One device had invited the partner again. After the deletion on another, both left the chat.

**Cause.** `delete_chat` checked only the local state, and shared a departure.

**Fix.** The device leaves alone, and shares the departure after its next sync of the settings. If those announce an operation that it lacked, it joins again. The wait has no timeout, because no other user depends on it. That missed a resumption which had not reached the peer of that sync, and [was replaced](stale_deletion_erases_resumed_messages.md).

**Test.** `deletion_on_a_stale_device_yields_to_a_resumed_chat` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
