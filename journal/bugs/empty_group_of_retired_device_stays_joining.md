# Nobody joined a group without messages that only a retired device held

**Status:** fixed.

**Found by** an independent check of the core at 0fe6f77, by a model that wrote none of the code.

**Symptom.** A tablet created a group, invited a friend, wrote nothing and was retired. The phone and the friend stayed `joining`.

**Cause.** A device handed a group over only if it held a message log, so the tablet closed the control channel.

**Fix.** A retired device hands over every group of which it is a member.

**Test.** `tests/reproductions/fixed/empty_group_of_retired_device_stays_joining.py`.
