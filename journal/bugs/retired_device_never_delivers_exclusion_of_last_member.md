# A retired device never delivers its exclusion of the last member

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** Offline, a tablet posts and excludes the only other member. The phone retires the tablet and leaves. The member stays and never gets the message, which the tablet keeps.

**Cause.** A retired device hands nothing over to a user that its roster has removed, and no other party remained. It did send that user its notice, but `finish_session` ignored every verdict of a device that is not live.

**Fix.** A member applies the notice of its exclusion from a retired device, with the usual checks of its signer. It gets no message or key. The tablet keeps its messages, which no remaining member needs.

**Test.** `tests/reproductions/fixed/retired_device_never_delivers_exclusion_of_last_member.py`, and `retired_device_delivers_its_exclusion_of_the_last_member` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
