# A missing row left a gap in a listed log

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** With one cell of an index lost, a follower listed 299 of 300 posts and reported no problem.

**Cause.** A row that is gone fails no checksum, and a store above 8 MiB is not checked in full at a start.

**Fix.** A list of a log requires every sequence up to the head. A list through the timeline index checks the sequences that it skips within a page, and an export those between its entries. A gap is damage, so the store is rebuilt.

**Test.** `tests/reproductions/fixed/missing_row_hides_entry.py`.
