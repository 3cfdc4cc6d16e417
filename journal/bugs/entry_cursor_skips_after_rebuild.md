# An entry id as cursor skipped messages after a rebuild

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** After a rebuild or a restore, `order=arrival&after=ENTRY_ID` omitted up to half of the remaining messages.

**Cause.** The id resolved to the entry's new position, and a rebuild or refill assigns positions log by log.

**Fix.** The node records the position and time of each restore or rebuild. The id of a later entry that was written before that time, plus 10 minutes for clock skew, returns to that position, as `resume` does. A client must still advance, so the node records such an id when it is the first or last of a page, and then takes it at its new position. This costs a commit per page of such entries. An id cannot name its reader: a client can still skip messages if another client's page began or ended with its id, or after a rollback that the store does not detect. `resume` has neither limit.

**Test.** `tests/reproductions/fixed/entry_cursor_skips_after_rebuild.py` and `entry_id_cursor_skips_nothing_and_advances_after_a_restore`.
