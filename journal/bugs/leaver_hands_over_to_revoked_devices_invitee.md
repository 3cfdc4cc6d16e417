# A leaver hands over to the invitee of its revoked device

**Status:** open.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** a user left while no member was online, and then revoked a stolen phone. An outsider whom that phone invited afterwards got the keys and messages
from the revoking laptop, which then deleted its copy. 5727263 has it too.

**Cause:** a leaver appends no device removal, so the phone's addition is valid on its roster; a trace shows the outsider as active there.

**Fix:** none yet. Refusing unknown peers as mirrors while the root has a removal that the roster lacks was built, and changed nothing, because the outsider is
not unknown. The leaver must distrust the additions by such a device that it did not hold at the revocation.

**Test:** `tests/reproductions/open/leaver_hands_over_to_revoked_devices_invitee.py`, which is expected to fail.
