# A deletion erases the entry of another branch

**Found by:** an independent check of devices at fc745e9, by a model that wrote none of the code.

**Symptom:** After a disk rollback, an author wrote a draft at the sequence of a confirmed post and deleted the draft. The relay
erased the post.

**Cause:** A tombstone named only a log and a sequence, and its proof arrives before the run that proves the fork.

**Fix:** Entry format 3 adds the entry's hash to the tombstone, which costs 32 bytes per deletion. The names of proofs and pending
tombstones include it, so deletions on two branches do not collide. A tombstone with a hash also erases its entry on a branch,
where deleted text used to stay. Tombstones of earlier releases keep their meaning, and with it this fault.

**Test:** `replica::forks::deletion_spares_the_entry_of_another_branch_with_the_same_sequence` and
`deletion_erases_its_entry_on_a_branch_in_any_order_of_arrival` in the store's tests.
