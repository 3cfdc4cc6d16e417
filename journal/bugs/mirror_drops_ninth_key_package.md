# A mirror drops the keys of confirmed messages

**Found by:** an independent check of the core at fc745e9, by a model that wrote none of the code.

**Symptom:** Thirteen members each started an epoch offline and handed a message to the mirror. A reader could not open five of
them.

**Cause:** A mirror kept eight key packages per partition, and a member opened eight.

**Fix:** A mirror also keeps every older package that has an epoch which the newer ones lack, so the group's valid epochs bound
their number. A member opens up to 1,024 per session.

**Test:** `tests/reproductions/fixed/mirror_drops_ninth_key_package.py`.
