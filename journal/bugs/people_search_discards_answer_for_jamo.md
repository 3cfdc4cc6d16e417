# A search for people discarded its answer for Korean letters

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A search for `ㅋㅋㅠㅠ` found nobody, and said that no relay had answered.

**Cause:** The relay normalized the normalized query again, which composed its letters, and answered with that text.

**Fix:** It searches for the query as sent, and answers with it. The second normalization remains as a fallback for devices of earlier releases.

**Test:** `tests/reproductions/fixed/people_search_discards_answer_for_jamo.py`.
