# An entry id as cursor skipped messages after a rebuild

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** After a rebuild or a restore, `order=arrival&after=ENTRY_ID` omitted up to half of the remaining messages.

**Cause.** The id resolved to the entry's new position, and a rebuild or refill assigns positions log by log.

**Fix.** The node records the position of each restore or rebuild, and refuses the id of a later entry with a `resume` value; see [arrival-cursors.md](../arrival-cursors.md).

**Test.** `tests/reproductions/fixed/entry_cursor_skips_after_rebuild.py`.
