# A mirror confirms a file without its last block

**Status:** fixed.

**Found by:** an independent check of the operator's tools and storage at 5727263, by a model that wrote none of the code.

**Symptom:** a group file whose last block has 1 to 7 bytes gets `stored_elsewhere`, and is handed over, although the mirror holds
zeros in place of that block. It always happened to a file of 5 bytes, and to about half of the larger ones on a slow link.

**Cause:** the checksums lie after the stored form, so writing the first one turns every unwritten block into a hole of zeros. The
verifier takes eight zero bytes for a hole, which a shorter block cannot have, and a zero checksum meant "written by 0.3.0".

**Fix:** a sealed block of an unfinished transfer counts only with its checksum. In a durable copy, a block without a checksum is
damaged if it has only zeros, so the copies that this bug left are requested again after a read. Rejecting short zero blocks in the
verifier was no option: one in 256 files with a last block of one byte has that ciphertext. Cost: a transfer that 0.3.0 began starts again.

**Test:** `tests/reproductions/fixed/mirror_confirms_file_without_last_block.py`, and `mirror_replaces_a_short_block_that_was_never_written`
in `groups/file_damage.rs`. A simulated transfer did not show the bug, because the in-memory file store has no holes.
