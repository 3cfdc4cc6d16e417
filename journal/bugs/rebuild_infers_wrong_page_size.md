# A rebuild inferred the wrong page size and salvaged nothing

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 0fe6f77, by a model that wrote none of the code.

**Symptom:** One damaged page of a derived table in a store of release 0.1.0 lost all 400 intact posts.

**Cause:** The rebuild took the page size that yielded the most cells. Half of a page of the search index can look like a smaller page with hundreds of them.

**Fix:** An intact header decides. Without one, the rows with a valid checksum do.

**Test:** `cells_without_a_checksum_do_not_decide_the_page_size` in `crates/shardfeed-store/src/recovery/pages.rs`, and `tests/reproductions/fixed/rebuild_infers_wrong_page_size.py`.
