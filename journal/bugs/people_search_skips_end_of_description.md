# A search for people skipped most of a description

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A word after the first 60 characters of `about` was not found.

**Cause:** The profile was shortened for the answer before it was indexed.

**Fix:** The index covers 1,000 characters, twice what the app accepts. The limit bounds a relay's memory per user.

**Test:** `a_person_is_found_by_the_end_of_a_long_description`.
