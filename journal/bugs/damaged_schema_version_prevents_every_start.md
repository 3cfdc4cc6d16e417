# A damaged schema version prevents every start

**Status:** open. It is the remainder of [damaged_header_prevents_every_start](damaged_header_prevents_every_start.md), which has the finder, the cause and the attempts.

**Test:** `tests/reproductions/open/damaged_schema_version_prevents_every_start.py`, which is expected to fail.
