# A handover ignored a member that the sender's roster lacked

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** A leaver's laptop kept five confirmed messages hidden, although a newcomer was connected.

**Cause:** The sender cancelled for any receiver off its roster, and that roster no longer grew.

**Fix:** The sender accepts a receiver that shows an invitation by a member on its roster, and gives it the keys. A longer chain
of invitations cannot be proved, because additions carry no attestation; the sender then keeps its copy.

**Test:** `device_that_left_on_a_setting_delivers_to_a_member_that_its_empty_roster_lacks`.
