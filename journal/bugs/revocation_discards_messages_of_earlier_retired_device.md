# A revocation discards the messages of a device that an earlier primary retired

**Status:** fixed.

**Found by** an independent check of the fixes for groups and devices, by a model that wrote none of the code.

**Symptom.** A tablet with an unsent group message is retired while it is off. The phone is lost, and the user recovers and revokes it. The message reaches nobody and is not listed as late. Only the tablet keeps it.

**Cause.** `append_revocation` does not confirm a device that another primary retired, because a thief may have. Receivers decline its entries beyond the cut-off.

**Attempt.** Storing a retired sender's own entries beyond the cut-off, without a witness, was built and run. The thief's message stayed hidden, but the script still failed: no reader showed the honest message, and the new phone listed no late entry.
It was not kept. A fix also needs a way for the user to review a retired device's group messages, which was not built.

**Fix.** The tablet is revoked with the phone, its message is stored without effect, and the user keeps it. If a primary that is not revoked retired it, the message is shown at once. See [device-trust.md](../device-trust.md).

**Test.** `tests/reproductions/fixed/revocation_discards_messages_of_earlier_retired_device.py`.
