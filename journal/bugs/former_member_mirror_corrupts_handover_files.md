# A mirror that had been a member corrupted the files of a handover

**Status:** fixed.

**Found by:** the model that fixed `mirror_that_becomes_member_loses_files`, through a test of that fix.

**Symptom:** a member was excluded and added as a mirror. It confirmed a leaver's photo from an earlier epoch, the leaver deleted it, and no member could read it.
That mirror's own handover never ended either.

**Cause:** a handover seals or unseals a file whenever the node can read its message. This mirror still could, so it applied a keystream to copies that were already sealed.

**Fix:** a mirror derives no seal, except to convert its plain files.

**Test:** `mirror_that_was_a_member_takes_the_file_of_a_leaver_unchanged`.
