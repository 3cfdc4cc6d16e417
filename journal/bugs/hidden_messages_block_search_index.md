# Hidden messages blocked the search index

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** A message that was hidden and shown again was never found if 16 hidden ones preceded it.

**Cause:** Hidden messages were indexed as sealed, and each pass examined only the first 16 sealed entries. Messages whose key arrived late were blocked in the same way.

**Fix:** The index covers every message that a key opens; queries and counts apply moderation. A cursor passes over all sealed entries after each start and each new read key, and a search waits for that pass.

**Test:** `messages_that_were_hidden_during_indexing_are_found_and_counted_once_shown` and `a_late_key_makes_messages_searchable_behind_ones_that_stay_sealed`.
