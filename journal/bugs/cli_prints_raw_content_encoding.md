# The CLI prints the author's JSON encoding

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** `entries` printed Chinese text as `\uXXXX` escapes, and `--json` printed the CR and LF between another user's JSON members.

**Cause:** The CLI keeps the bytes of `content` to preserve its numbers and member order, and so also its whitespace and escapes. 0.3.0 does not have this bug.

**Fix:** `normalize_json` removes the whitespace between tokens and encodes each string again. Numbers and member order stay.

**Test:** `tests/reproductions/fixed/cli_prints_raw_content_encoding.py`.
