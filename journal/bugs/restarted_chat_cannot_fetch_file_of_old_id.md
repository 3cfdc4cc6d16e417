# A restarted chat could not fetch a file of its earlier id

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** a photo was uploaded before the partner left and restarted a direct chat, and sent afterwards. The recipient got `left_group` at every download.

**Cause:** the download searched only the group that the file's id names, which the recipient had left.

**Fix:** it searches a group of that conversation that this device replicates, first one in which a message names the file. Any id of the conversation may be given
as the file's group.

**Test:** `tests/reproductions/fixed/restarted_chat_cannot_fetch_file_of_old_id.py`.
