# A leaver hands over to the invitee of its revoked device

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** a user left while no member was online, and then revoked a stolen phone. An outsider whom that phone invited afterwards got the keys and messages
from the revoking laptop, which then deleted its copy. 5727263 has it too.

**Cause:** a leaver appends no device removal, so the phone's addition was valid on its roster.

**Fix:** a leaver takes no new addition by a revoked or suspended device of its user from a peer that is not on its roster, unless a cut-off decides on it.
Such a device's earlier invitee is then no receiver until a member brings the addition, and the leaver keeps its copy. The members still admit the
outsider until the revocation reaches them. A first attempt, which only refused unknown peers as mirrors, changed nothing.

**Test:** `tests/reproductions/fixed/leaver_hands_over_to_revoked_devices_invitee.py`.
