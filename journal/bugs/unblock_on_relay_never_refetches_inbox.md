# A relay does not fetch an inbox again after an unblock

**Status:** fixed.

**Found by:** an independent check of the operator's tools and storage at 5727263, by a model that wrote none of the code.

**Symptom:** after a relay's operator blocked and unblocked a user, that user's invitations and notices waited until their senders reconnected.

**Cause:** the block deleted the inbox, but announced a refusal only for the user's posts, so the open sessions took the inbox for synced.

**Fix:** the block announces both topics, as an eviction does.

**Test:** `tests/reproductions/fixed/unblock_on_relay_never_refetches_inbox.py`.
