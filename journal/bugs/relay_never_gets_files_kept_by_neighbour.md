# A relay never got the files that its neighbour confirmed during its outage

**Status:** fixed.

**Found by:** an independent check of files under relay restarts at 0fe6f77, by a model that wrote none of the code.

**Symptom:** While its relay was down, an author uploaded a photo to the neighbouring relay. Back on its own relay, it never offered the photo again, so that relay could not serve it.

**Cause:** A file needs a copy on one of the connected relays, but the author checked that only when it first connected to a relay after its start.

**Fix:** It checks whenever a link to one of its relays opens or closes. The second is needed because the neighbour's link outlasts the return.
Cost: one pass over the user's public attachments per such change. A device with two relays uploads to the second what only the first has, once it loses the first.

**Test:** `tests/reproductions/fixed/relay_never_gets_files_kept_by_neighbour.py`.
