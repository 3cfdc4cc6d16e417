# One bad sector replaced a browser's account

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After the first sector of the store's file was zeroed, the device started as a new user and overwrote its key copy.

**Cause:** That sector names the file in the pool, which truncates a file without a name. A missing store counted as a first start.

**Fix:** The worker restores such a header from the file's content before the pool is opened. A store that is missing or empty
beside a key copy is rebuilt.

**Test:** `tests/reproductions/fixed/browser_replaces_account_after_one_bad_sector.mjs`.
