# A fork deletes the files of its entries

**Found by:** an independent check of devices at fc745e9, by a model that wrote none of the code.

**Symptom:** When a log forked, the relay and a member deleted the only copies of photos whose entries they still listed on a
branch.

**Cause:** A fork moves entries to branch rows, and `release_log_references` looked only at the log's own row.

**Fix:** It looks at every stored entry with the reference's sequence. The reference stays unless all are gone, or one is deleted
and no other names the file. Putting the entry hash into the reference's key was not needed, because the key has the file's id. A
mirror cannot read the other branch, so it keeps the file of a deleted entry while another branch has an entry at that sequence.

**Test:** `groups::forks::fork_keeps_the_files_of_its_branches`.
