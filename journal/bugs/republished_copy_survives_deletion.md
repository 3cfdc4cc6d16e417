# Copies of a forked log's entries escaped deletion, hiding and order

**Status:** fixed.

**Found by:** an independent check of the latest fixes at d3eb3b1, by a model that wrote none of the code.

**Symptom:** After a restored browser profile had forked a log, a post that another device had deleted was public again, a hidden message was shown, a replaced profile stayed listed, and messages moved behind their answers.

**Cause:** The device published each entry of the branches again, under a new id.

**Fix:** That remedy is withdrawn, so [the fork](restored_profile_forks_log.md) is open again.

**Test:** none of its own, because no copy is published any more. [A restored profile](../browser-restores.md) now avoids the fork.
