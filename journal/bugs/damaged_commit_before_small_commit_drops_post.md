# A damaged commit before a small one drops a post

**Status:** open if the page of the last commit is above all readable ones of the damaged commit.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** As in [damaged_commit_frame_drops_intact_last_commit](damaged_commit_frame_drops_intact_last_commit.md), with a last commit of one frame.

**Cause:** Two commits were recognised only by a shared page, without the page of the commit frame.

**Fix:** A transaction that fits the page cache writes its pages in ascending order, so any other order now counts as two commits. That did not fix the script: its
frames are 3, 4, 6, 7, 9, 14, 15, the zeroed one and 18, which one torn commit could have written too. Rebuilding in that case would be worse: if a power loss
tears a page split, the new version of the page lacks confirmed rows that only the discarded view has. Untried: writing page 1 in every commit that leaves the
metadata row unchanged, at one more frame each, or a rebuild that reads both versions of each page.

**Test:** `tests/reproductions/open/damaged_commit_before_small_commit_drops_post.py`, which is expected to fail.
