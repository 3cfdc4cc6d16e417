# Concurrent searches for people lost their answers

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** The first of two overlapping searches returned nobody.

**Cause:** The directory kept only the last query's answer.

**Fix:** Each search has its own answer, and asks again if a rollback discards it. It also completes the index of this device's profiles first.

**Test:** `tests/reproductions/fixed/concurrent_people_search_is_empty.py`.
