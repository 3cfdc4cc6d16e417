# The last leaver of a group still waited after an upgrade

**Status:** fixed.

**Found by** an independent check of upgrades at 7a91121, by a model that wrote none of the code.

**Symptom.** A user with two devices left a group without other members under release 0.3.0. After the upgrade the leaver kept `waiting_for: delivery`.

**Cause.** A departure is appended in a control session, and the other device was the only possible peer. Under 0.3.0 it had closed its channel on reading the setting, and had written no `DeviceDeparture` report.

**Fix.** At its start, a device that applied another one's departure and has no report publishes it, and starts a removal check if it lacks the operation. It appends no departure itself. Cost: one keyring entry per such group, once.
Two earlier attempts waited for a sync of the user's topic, and left `waiting_for` unchanged.

Those reports are gone, because [a device no longer infers that a group is empty](../leaving.md). The chat shows that it is not delivered, and **Erase now** ends the wait.

**Test.** `tests/reproductions/fixed/upgraded_last_leaver_waits_forever.py`.
