# The export omitted some of the user's files

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A public file attached to a chat message, and a file attached under a purpose other than `posts`, were missing.

**Cause:** The export opened a file under its entry's group, and read no other purpose.

**Fix:** The blob id determines the group. A page `other_files.html` lists the other public entries that have attachments.

**Test:** `tests/reproductions/fixed/export_omits_own_files.py`.
