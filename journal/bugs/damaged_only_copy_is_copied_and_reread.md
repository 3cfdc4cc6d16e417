# A damaged only copy was copied and read again at each retry

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** An idle node read 570 MiB per minute.

**Cause:** Each attempt collected all blocks from offset 0 before it searched for the damaged one.

**Fix:** The attempt fetches the recorded damaged block first.

**Test:** `damaged_file_is_not_copied_while_no_node_has_the_damaged_block` in
`crates/shardfeed-node/tests/node/groups/file_damage.rs`.
