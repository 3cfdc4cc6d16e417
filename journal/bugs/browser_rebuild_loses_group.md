# A browser's rebuild loses a group whose record is damaged

**Status:** open.

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** The group stays missing, and the timeline, search and the unfiltered list of entries fail with `not_found`.

**Cause:** A hosted store has no key copy, so the rebuild drops the damaged group record, but it salvages the group's entries.

**Test:** `tests/reproductions/open/browser_rebuild_loses_group.mjs`.
