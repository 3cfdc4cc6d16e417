# A deletion made the receiver drop an excluded author's log

**Found by:** an independent check of groups at fc745e9, by a model that wrote none of the code.

**Symptom:** An author deleted one of 100 messages and was excluded later. The receiver of a handover discarded the whole log and
confirmed it, and the sender deleted the last copy.

**Cause:** The first batch carried the deletion proof ahead of its tombstone, which creates a marker. A marker of an excluded user
made the batch unneeded, and an unneeded log counted as stored.

**Fix:** Announcements and deletion proofs are kept with the entries that need them. Every offered log is checked against the
store at the end, and a declined one must still reach its agreed prefix. Markers of an excluded author, fork branches included,
are taken from a leaver or a mirror.

**Test:** `log_of_an_excluded_author_arrives_although_a_deletion_proof_precedes_its_tombstone` and
`leaver_delivers_the_branches_of_an_excluded_author`.
