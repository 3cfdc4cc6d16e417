# After a revocation, a bundle's new follow needs a second import

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A laptop imported a bundle of its primary, which had revoked a device and then followed a user. That user's post was
stored only by a second import.

**Cause:** The follow took effect only with the user's own root and keyring, which could come after the followed user's topic, or
in the same commit.

**Fix:** An export puts the exporter's own topic before groups and other users, and an import commits after its own.

**Test:** `tests/reproductions/fixed/bundle_after_revocation_skips_new_follow.py`.
