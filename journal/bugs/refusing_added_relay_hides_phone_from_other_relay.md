# A refusing relay hides a phone from another relay

**Status:** open.

**Found by:** an independent check of the second batch of fixes to groups and routing at c458fb5, by a model that wrote none of the code.

**Symptom:** a phone has added an `admitted_only` relay that does not admit it, and an open relay dials the phone. No post passes between it and a user of the open relay.

**Cause:** not traced. A phone with a link to an added relay withholds its topics from any other relay.

**Fix:** none was tried.

**Test:** `tests/reproductions/open/refusing_added_relay_hides_phone_from_other_relay.py`, which is expected to fail.
