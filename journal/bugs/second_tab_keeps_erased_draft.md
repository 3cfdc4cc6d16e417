# A second tab kept the erased account's draft

**Status:** fixed.

**Found by:** an independent check of the clients at 5727263, by a model that wrote none of the code.

**Symptom:** After "Erase and continue" in one tab, or the same call of the API, another tab offered the former attachment for the new account.

**Cause:** Only the tab that made the call reloaded. The others took the new user into their status and kept their drafts in memory.

**Fix:** A page reloads when the status names another user or device. If both changed, it first deletes the drafts of the former user.

**Test:** `drafts.spec.js`: "an account that … erases leaves no draft in an open tab".
