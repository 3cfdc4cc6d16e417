# Deletions between merged excerpts delay that of a reply

**Status:** fixed.

**Found by:** an independent check of the last batch of fixes at c5d5635, by a model that wrote none of the code.

**Symptom:** With over 64 excerpts of one stranger, who deletes 3,800 posts between them, deleted replies are still shown after 65 s. With 1,900 deletions they are not.

**Cause:** A regression from the fix of [deletion_skips_replies_before_64_excerpts](deletion_skips_replies_before_64_excerpts.md): a shared range also covers its gaps, whose proofs compete for each answer.

**Fix:** Each excerpt has its own range again. A query names 64 of them, and the next page follows a second later, outside the doubling intervals.

**Test:** `deletions_between_many_excerpts_do_not_delay_those_of_replies`, with 70 excerpts and 7,000 deletions between them.
