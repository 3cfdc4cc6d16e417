# A restart stranded the messages of a retired device

**Status:** fixed.

**Found by** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom.** A tablet held the only copy of an unanswered chat, and was retired while it was off. The phone restarted the chat, and the tablet could never hand its messages over. Nor could a live device whose user had left the restarted chat.

**Cause.** A receiver took a handover only from a sender that proved one of its epoch keys, and a restart shares none.

**Fix.** A live or retired device of the founder needs no such proof, because only the founder restarts a group. That also admitted a thief's device; see `restarted_group_admits_device_retired_by_thief.md`.

**Test.** `tests/reproductions/fixed/restart_strands_messages_of_retired_device.py`, and `device_hands_over_to_a_chat_that_restarted_without_it` in `crates/shardfeed-node/tests/node/groups/restarts.rs`.
