# Deletions of posts that a device never had delayed that of a reply

**Status:** fixed.

**Found by:** an independent check of the fixes to the store and the clients at 5a5bebb, by a model that wrote none of the code.

**Symptom:** After a contact deleted 1,000 posts between the prefix and the excerpt, its deleted replies stayed for minutes.

**Cause:** A regression from the first fix of [deleted_excerpt_reply_stays](deleted_excerpt_reply_stays.md), whose query covered the gap too.

**Fix:** A query names the prefix and up to 64 excerpts of a user separately. That needs a relay of this release.

**Test:** `tests/reproductions/fixed/gap_deletions_delay_reply_deletion.py`.
