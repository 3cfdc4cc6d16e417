# An entry id as cursor stopped at delayed messages

**Status:** fixed.

**Found by:** an independent check of the storage and API fixes that followed 5727263, by a model that wrote none of the code.

**Symptom:** After `limit` messages had arrived during a block, every page after the last id was empty.

**Cause:** A page ended after `limit` stored entries even if all of them were delayed, hidden or unreadable. Only `next` led past
it.

**Fix:** Unless the request has a `resume` value, the node reads on until it has an entry or reaches the end. Cost: such a call
takes time in proportion to the entries that it passes.

**Test:** `tests/reproductions/fixed/entry_cursor_stops_at_delayed_messages.py`.
