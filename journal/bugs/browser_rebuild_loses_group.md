# A browser's rebuild loses a group whose record is damaged

**Found by:** an independent check of the browser device and the clients at 4d696d3, by a model that wrote none of the code.

**Symptom:** The group stays missing, and the timeline, search and the unfiltered list of entries fail with `not_found`.

**Cause:** A hosted store has no key copy, so the rebuild drops the damaged group record, but it salvages the group's entries.

**Fix:** A hosted store keeps the key copy in `keys.sqlite`, on the same schedule as `store.keys`. Left: a group whose record is damaged and also absent from the copy still makes those reads fail.

**Test:** `tests/reproductions/fixed/browser_rebuild_loses_group.mjs`.
