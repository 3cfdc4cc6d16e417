# A file that vanished from a mirror stayed confirmed

**Found by** an independent check of faults in the field at fc745e9, by a model that wrote none of the code.

**Symptom.** Another program removed a sealed copy. The mirror stayed `active` without it, and the message kept its mark.

**Cause.** The inventory came from an index in memory, and an audit sampled at most eight files.

**Fix.** A failed read, or the check after a start, marks the copy as lost. The mirror tells the author and draws a new start id.
Its inventory has a digest that changes with any loss, after which members compare all files.

**Test.** `tests/reproductions/fixed/missing_mirror_file_stays_confirmed.py`, and
`any_member_replaces_an_old_file_that_a_mirror_lacks_at_its_start` in `crates/shardfeed-node/tests/node/groups/file_damage.rs`.
