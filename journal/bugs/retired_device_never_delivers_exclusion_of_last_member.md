# A retired device never delivers its exclusion of the last member

**Status:** open.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** Offline, a tablet posts and excludes the only other member. The phone retires the tablet and leaves. The member stays and never gets the message, which the tablet keeps.

**Cause.** By reading: a retired device only hands over, and accepts no receiver that its roster has removed (`find_current_peer`). No other party remains.

**Fix.** None was built. Handing over to that member would give an excluded user messages and keys, so the exclusion needs another way to travel.

**Test.** `tests/reproductions/open/retired_device_never_delivers_exclusion_of_last_member.py` is expected to fail.
