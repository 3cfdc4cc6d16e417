# Replacing a mirror of a merged direct chat removed its other mirror

**Status:** fixed.

**Found by:** an independent check of groups at 7a91121, by a model that wrote none of the code.

**Symptom:** `mirror replace` also excluded the partner's relay, which deleted the chat.

**Cause:** it took the mirrors of one group, and set them for all groups of the conversation. So did `mirror apply-default`.

**Fix:** both start from the mirrors of the whole conversation.

**Test:** `replacing_the_mirror_of_one_twin_keeps_that_of_the_other`.
