# A bundle to or from a mirror lacks the read key

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** After a rekey, messages that passed through a mirror by bundle stayed unreadable, also for a reader connected to that
mirror.

**Cause:** A bundle had no key packages, and a mirror gets and gives only sync keys.

**Fix:** After a rekey, a mirrored group's packages follow its epoch keys as a new item. A MAC under the sync key keeps a former
member from replacing a mirror's packages. Earlier releases refuse a bundle with this item.

**Test:** `tests/reproductions/fixed/bundle_gives_mirror_no_key_package.py`.
