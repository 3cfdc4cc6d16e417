# The invitee of the last member's stale tablet never joined

**Status:** fixed.

**Found by:** an independent check of the fixes to groups at 66e75ad, by a model that wrote none of the code.

**Symptom:** the last member left on the phone while the offline tablet invited a user. If that user reached the phone first, it stayed `joining`, and both
devices stayed at `waiting_for: delivery`.

**Cause:** the phone discarded the tablet's addition, because it came from a former member and was not void on the fallback roster. It therefore refused the invitee.
The invitee's removal check then brought it the roster with its inviter's departure, after which it took no key from that user. It also kept the roster that it had computed while excluded.

**Fix:** a leaver whose roster has no member keeps the additions of its user's other device. A joining device is admitted by its departed inviter if no other
member has joined, and computes its roster again when it resumes. An invitee that reaches the phone before the tablet has is still `excluded` until its next removal check.

**Test:** `invitee_joins_after_the_last_members_devices_took_turns_at_the_mirror`.
