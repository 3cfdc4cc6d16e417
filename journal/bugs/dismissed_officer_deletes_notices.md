# A dismissed officer could delete its notices

**Status:** fixed.

**Found by:** an independent check on real processes, by a model that wrote none of the code.

**Symptom:** Deleting an all-clear made the ended warning current again, and deleting a warning hid it. An office device could likewise delete a withdrawal.

**Cause:** The store applies any tombstone of a log's author, and knows no terms.

**Fix:** No tombstone acts on records, village logs, posts or notices, and the API refuses to write one. Deleting a revoked device's late entry of those logs
records a decision instead, and a later one is kept as a copy.

| Option | Objection |
|---|---|
| Only the API refuses a dismissed officer | A device that has not heard of the dismissal, or a modified one, still deletes |
| The store suspends tombstones beyond the term's heads | A node can get the tombstone before the dismissal, a relay may lack the records, and an erasure cannot be undone |
| A serving officer's tombstone hides a post without erasing it | The reply would say "deleted" of a text that stays public. A tombstone names no term, so a new appointment would give it effect. |

The cost is that a serving officer cannot delete a post either.

Revoking a device from a primary that lacked its notices had the same effect, so the heads of an ended term now outrank a cut-off. A thief's warning that the office
had received before the dismissal therefore stays, until an all-clear ends it.

**Test:** `no_officer_deletes_a_notice_or_a_post` and `a_dismissed_officer_hides_no_notice_by_revoking_its_device` in `crates/shardfeed-node/tests/node/community/channels.rs`, and `tombstones_erase_no_record_post_or_notice` in `src/app/community/tests.rs`.
