# The last leaver of a group still waited after an upgrade

**Status:** open.

**Found by** an independent check of upgrades at 7a91121, by a model that wrote none of the code.

**Symptom.** A user with two devices left a group without other members under release 0.3.0. After the upgrade the leaver kept `waiting_for: delivery`.

**Cause.** Not established. Both devices still report `member_count` 1, so the departure may never have been appended. The other device has finished under 0.3.0, and neither opens the control channel nor writes a `DeviceDeparture` setting.

**Fix.** None. Two attempts were built and run, and left `waiting_for` unchanged: sharing the missing setting after a sync of the user's topic, and also starting a removal check then.

**Test.** `tests/reproductions/open/upgraded_last_leaver_waits_forever.py`.
