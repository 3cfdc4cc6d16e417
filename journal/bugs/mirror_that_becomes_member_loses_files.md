# A mirror that became a member stopped serving its files

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** an offline admin removed a mirror and invited it as a member, or the reverse. A leaver's photo that only that node held was lost.

**Cause:** both changes arrived together, so no handover took place. A member cannot serve a sealed copy, nor a mirror a plain one.

**Fix:** a node converts its kept files to the form of its role once it has their keys, and a former mirror still serves its key packages.
A member that becomes a mirror does not convert the files of its own messages.

**Test:** `party_that_changes_between_mirror_and_member_keeps_serving_its_files`.
