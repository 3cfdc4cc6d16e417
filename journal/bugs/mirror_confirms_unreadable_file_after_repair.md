# A mirror confirmed an unreadable file after its repair

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** after one flipped bit in the hashes of a sealed copy, the repair stored zeros there and confirmed the file. Readers got 404. A damaged header was never repaired.

**Cause:** the verifier accepted a sealed block before its checksum was compared. It then counted as verified, and was neither requested nor copied.

**Fix:** the checksum is compared first, and a header's size must fit the file. A mirror reads the whole of a sealed copy before it makes it durable. Cost: one more read
of up to 8 MiB per file.

**Test:** `groups::file_damage::mirror_repairs_each_part_of_a_sealed_copy`.
