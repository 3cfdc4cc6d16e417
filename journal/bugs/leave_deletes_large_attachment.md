# Leaving deleted a large attachment

**Found by:** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom:** A leaver deleted the only copy of a 9 MiB file after a complete handover.

**Cause:** Files above 8 MiB were not offered, and the upload assumed one level of hashes.

**Fix:** Files of any size are offered. A member takes them within its limits. A mirror does not, so the sender keeps its copy
until it meets a member. Cost: the receiver verifies a file in one step, which blocks it for as long as reading the file takes.

**Test:** `leaver_delivers_a_file_with_two_levels_of_hashes`.
