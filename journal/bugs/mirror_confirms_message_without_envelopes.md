# A mirror confirms a message that other members cannot open

**Status:** fixed.

**Found by:** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom:** a newcomer wrote right after joining through a mirror and went offline once the message was `stored_elsewhere`. The other
members waited for its key.

**Cause:** the newcomer started an epoch before its first sync, so it knew few devices. The mirror named only devices without a log, and
the audit that closes the gap came seconds after the receipt.

**Fix:** the mirror also names the devices that have a log, those that wrote last first. It cannot name only the unknown ones, because
the peer has not identified itself at that point. Withholding the receipt until the audit was rejected: the mark would stay away while a
mirror is down. Cost: up to 256 certificates per rekey and mirror. In a group with more devices, the others still depend on the audit.

The test still failed in 5 of 50 runs. In those the newcomer started its epoch during a session whose proofs the mirror had already compared, so the
mirror named nobody. A device that has not synced now fails such a session, and the next one has the proof.

**Test:** `tests/reproductions/fixed/mirror_confirms_message_without_envelopes.py`.
