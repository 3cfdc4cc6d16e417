# A full mirror declined a photo that was sent offline

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** It kept seven older photos, and declined the newest, whose author had a slow clock.

**Cause:** Only logical clocks ordered a group's files, and that of a message written offline is its author's wall clock.

**Fix:** The mirror records the end of the history when it first stores a file of the group with more than half of the quota in
use. Later messages rank by arrival. A part of the history that arrives after that point counts as new.

**Test:** `full_mirror_takes_a_file_that_was_sent_offline_with_an_earlier_clock` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
