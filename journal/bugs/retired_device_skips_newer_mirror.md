# A retired device does not hand over to a newer mirror

**Status:** open. The cause is isolated, and no fix was tried.

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A retired laptop with an unsent message met only a mirror that was added after its retirement. It kept the message, and the mirror did
not get it.

**Cause.** A mirror that joins by a request holds no invitation, and sends a removed device no membership entries. Its standing on the laptop
therefore stays `Unknown`.

**Fix.** None yet. The request could carry a signed invitation, but a mirror's stored invitation also decides whether it joins a deleted group again,
so the two uses must be separated first.

**Test.** `tests/reproductions/open/retired_device_skips_newer_mirror.py`.
