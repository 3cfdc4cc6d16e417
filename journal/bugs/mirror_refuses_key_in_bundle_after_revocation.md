# A mirror refused the key in a bundle after a revocation

**Status:** fixed.

**Found by:** an independent check of bundles at 0fe6f77, by a model that wrote none of the code.

**Symptom:** An offline member revoked a device, wrote and exported a bundle. The mirror stored the message without its key package, and no member could read it.

**Cause:** A mirror took a package only under the key of a safe epoch. Its own copy of the revocation, or any concurrent removal, made the author's epoch unsafe.

**Fix:** A package under any other epoch's key is stored too, but only for the unsafe epochs that no stored package covers, so it replaces none.
Cost: a removed party whose bundle an operator imports can fill such a gap with a useless package, until a member's next package covers that epoch.

**Test:** `tests/reproductions/fixed/mirror_refuses_key_in_bundle_after_revocation.py`.
