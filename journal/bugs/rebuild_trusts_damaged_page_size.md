# A rebuild trusted a damaged page size and salvaged nothing

**Status:** fixed.

**Found by:** an independent check of the operator's tools, by a model that wrote none of the code.

**Symptom:** One damaged header byte, which turned one valid page size into the other, lost all 200 intact posts.

**Cause:** Since 1a5ee96d any valid page size in the header decided, although the header has no checksum.

**Fix:** The header decides only if its page size times its page count is the file's length. Otherwise the rows with a valid checksum do, and the header breaks a tie.

**Test:** `tests/reproductions/fixed/rebuild_trusts_damaged_page_size.py`.
