# A bundle puts a non-member's log into a group

**Found by:** an independent check of bad input from peers at fc745e9, by a model that wrote none of the code.

**Symptom:** Someone who had seen an invite code sealed a log of 1.2 MB under the control key. One member imported the bundle, and
all members and the mirror stored the log.

**Cause:** The import accepted any log of a group under any key that opened the block.

**Fix:** A bundle adds a log only if its author is the founder or a user whom a stored operation adds. A batch with unknown
authors is tried again whenever the bundle has brought further additions. Accepting batches only under a sync key would not
suffice: an excluded member has an old one, and anyone can offer a new one, which is confirmed only after the batches. An import
step also ends after 20,000 rows, so that many small, costly batches cannot block the node.

**Test:** `tests/reproductions/fixed/bundle_injects_non_member_log.py`.
`bundle_brings_the_logs_of_members_whom_its_own_operations_add` covers the second attempt.
