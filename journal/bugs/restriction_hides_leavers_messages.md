# A posting restriction hid a leaver's messages

**Found by:** an independent check of open leads at fc745e9, by a model that wrote none of the code.

**Symptom:** Messages that raced with a restriction were handed over and confirmed, and no member showed them.

**Cause:** They were late, and only their author had accepted them. A leaver cannot witness.

**Fix:** The receiver witnesses what the leaver had accepted, its own messages included.

**Test:** `receiver_witnesses_a_leavers_messages_beyond_a_restriction`.
