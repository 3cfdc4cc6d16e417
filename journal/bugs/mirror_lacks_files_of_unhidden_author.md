# A mirror lacked the files of an author that had been hidden

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** a mirror that was added while an author was hidden stayed `active`, and never got that author's files.

**Cause:** audits and uploads skip entries that are not shown, and nothing repeated them.

**Fix:** when a log's visible limit rises past an entry with a held file, for any reason, the device compares all files with each mirror.

**Test:** `mirror_gets_the_file_of_a_leaver_that_was_hidden_when_it_joined`.
