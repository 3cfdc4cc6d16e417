# A leaver waited for the receipt of a device that was removed

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** The only remaining member had two devices on the leaver's roster and then removed one. The leaver stayed at `waiting_for: delivery` and kept its hidden messages.

**Cause.** A primary's receipt suffices only if its user has no other device in the group, and a leaver's roster stops at its departure.

**Fix.** A primary sends the certificates of its removed devices in `Recipients` before it answers a handover. A sender that runs 5727263 ignores them.

**Test.** `leaver_finishes_after_the_other_device_of_its_receiver_is_removed`.
