# A full browser quota refused deletions

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** Deleting a post got status 507 for good.

**Cause:** Only the file database released the reserve, and a tombstone is a commit of the store.

**Fix:** A deletion on a hosted store whose last commit found the disk full releases the reserve first.

**Test:** `tests/reproductions/fixed/full_browser_quota_refuses_deletions.mjs`.
