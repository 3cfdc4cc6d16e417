# Some changes emitted no event

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** Adding or removing an offline peer emitted no `peers`, and a node without files no `attachments_deleted`.

**Cause:** Only links emitted the first. The second came from references, which such a node does not record.

**Fix:** The list of peers emits its changes. The files of a deleted entry are read from its payload when that is erased.

**Test:** `changes_without_a_new_entry_emit_their_events`.
