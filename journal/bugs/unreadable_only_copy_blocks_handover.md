# An unreadable only copy of a file keeps a handover open

**Status:** open. No rule can end the wait without a loss.

**Found by:** the developers, as the remainder of [corrupt_only_copy_blocks_handover](corrupt_only_copy_blocks_handover.md).

**Symptom:** While every read of a file that no other node has fails, a leaver stays at `waiting_for: delivery`. The receiver gets everything else.
Leaving deletes nothing, so the chat stays readable. After **Delete chat** it shows "Deleted, but not delivered" with **Erase now**, which ends the wait.

**Cause:** The end of a deleted chat's handover erases the sender's files, and an error that will end looks the same as one that will not.

**Fix:** none. An attempt counted a read error as a corrupt block. The handover then ended, but `truncated_only_copy_blocks_handover.py` showed that
the leaver deleted an intact only copy during a temporary error. It was not kept. Two more options were rejected by argument. Ending only the handover
of a chat that is not deleted loses nothing, but reports a file as delivered that no member has. Erasing all but that file must keep its entry and the keys, and so still waits.

**Test:** `tests/reproductions/open/unreadable_only_copy_blocks_handover.py`, which is expected to fail. `fixed/unreadable_only_copy_waits_for_erase_now.py` checks what the user sees.
