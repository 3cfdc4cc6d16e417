# A leaver deleted its unsent message after a rebuild

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 7a91121, by a model that wrote none of the code.

**Symptom:** one flipped bit destroyed an addition in a founder's membership log. The founder left while offline, and deleted the only copy of a message.

**Cause:** the rebuilt roster had no other member, and a last member deletes at once.

**Fix:** each review saves how many memberships the operations have added. While they add fewer, or a message log's author is among none of them, neither
a leaver nor a mirror takes the group for empty on its own. If the operation never returns and nobody reports the group as empty, the leaver keeps its copy until the user discards it.

**Test:** the script of this name in `tests/reproductions/fixed`.
