# A leaver hands over to the invitee of its revoked device

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups at c458fb5, by a model that wrote none of the code.

**Symptom:** the last member left and then revoked a stolen phone. An outsider whom that phone invited got the whole group from the laptop.

**Cause:** a former member takes an unknown peer with a safe epoch's key for a mirror, unless a revocation awaits its operation. Revocations are
recorded only for active groups, so one after the departure did not count.

**Fix:** the check also compares the user's root with the roster. Cost: after such a removal, the leaver hands over only to parties that its roster or an invitation names.

**Test:** `tests/reproductions/fixed/last_leaver_hands_over_to_revoked_devices_invitee.py`.
