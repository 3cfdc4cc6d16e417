# A rebuild made messages unread that were read under release 0.1.0

**Status:** fixed.

**Found by:** a lead of an independent check, reproduced at 0fe6f77 by a model.

**Symptom:** After an upgrade from 0.1.0 and a later rebuild, every message of a chat that had not been opened since was unread.

**Cause:** That release recorded only an arrival position, which a rebuild drops. Read marks were written only by the next call that marked the chat.

**Fix:** One start derives read marks from the positions. They cover only messages that were visible, so one that a block hid is still unread afterwards.

**Test:** `tests/reproductions/fixed/rebuild_forgets_earlier_read_position.py`.
