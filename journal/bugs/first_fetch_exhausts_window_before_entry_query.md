# The first fetch of a contact used up the budget for its reply

**Status:** fixed.

**Found by:** an independent check of the fixes to the store and the clients at 5a5bebb, by a model that wrote none of the code.

**Symptom:** About one recipient in 20 missed the reply of an author with a long history for an hour.

**Cause:** Data in flight could take the fetch to the contact's 3 MiB of the hour, which also ended the queries for entries.

**Fix:** Those queries have their own 256 KiB an hour, and repeat after 4 s while they get answers.

**Test:** `tests/reproductions/fixed/first_fetch_exhausts_window_before_entry_query.py`.
