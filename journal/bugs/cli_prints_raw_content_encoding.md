# The CLI prints the author's JSON encoding

**Status:** open.

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** `entries` printed Chinese text as `\uXXXX` escapes, and `--json` printed the CR and LF between another user's JSON members.

**Cause:** The CLI keeps the bytes of `content` to preserve its numbers and member order, and so also its whitespace and escapes. 0.3.0 does not have this bug.

**Test:** `tests/reproductions/open/cli_prints_raw_content_encoding.py`.
