# A damaged sealed copy blocked every download

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** One flipped bit on a mirror made each download stall for 90 s and fail, although the author was online.

**Cause.** The mirror could not detect the damage and always offered first. The reader then avoided the link, and with it the
author.

**Fix.** A mirror stores a checksum per block, and requests a damaged copy again. A reader whom a mirror fails asks only members
first, which also covers copies without checksums; those are not replaced. Cost: 8 bytes, one more write and one more read per
block.

**Test.** `damaged_copy_on_a_relay_or_mirror_is_bypassed_and_replaced` in
`crates/shardfeed-node/tests/node/groups/file_damage.rs`.
