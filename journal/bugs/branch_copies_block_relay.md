# New tips of a long branch block a relay

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** One batch with 1,000 different successors of a branch of 30,720 entries blocked a relay for over a minute.

**Cause:** Each new tip copied the whole branch that it follows.

**Fix:** After its first new branch, a batch may copy 32,768 entries. Further new branches count as unlinked, so a session asks
for them again. An export repeats what a branch shares with another, so honest batches stay below that. Ranking a tip before
copying would not help, because the author can sort its tips by hash.

**Test:** `replica::bounds::tips_in_one_batch_copy_a_bounded_number_of_entries`.
