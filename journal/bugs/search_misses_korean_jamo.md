# Search missed single Korean letters

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** `ㅋㅋㅋㅠㅠ` was found neither by `ㅠㅠ` nor by `ㅋㅋㅋ`.

**Cause:** NFKC composed the last consonant and the first vowel into a syllable.

**Fix:** Each such letter is normalized alone. An existing index is reviewed once in the background.

**Test:** `tests/reproductions/fixed/search_misses_korean_jamo.py`.
