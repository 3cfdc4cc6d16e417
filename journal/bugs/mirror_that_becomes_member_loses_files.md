# A mirror that became a member stopped serving its files

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** an offline admin removed a mirror and invited it as a member, or the reverse. A leaver's photo that only that node held was lost.

**Cause:** both changes arrived together, so no handover took place. A member cannot serve a sealed copy, nor a mirror a plain one.

**Fix:** a node converts its kept files to the form of its role once it has their keys, and a former mirror still serves its key packages.
The first version skipped the files of the node's own messages. A mirror now treats them like any others, and also keeps the plain file, which costs its size again.

**Test:** `party_that_changes_between_mirror_and_member_keeps_serving_its_files` and `member_that_becomes_a_mirror_serves_the_files_of_its_own_messages`.
