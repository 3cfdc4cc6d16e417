# A mirror refused a valid addition after a void one

**Status:** fixed for tombstones that this release writes.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** An admin that had been excluded added a mirror, which joined, learned that its addition was void and deleted the group. Another admin set the same mirror. Its state stayed `refused`.

**Cause.** Both additions name the same admission. The tombstone admitted it again only with an invitation, and `set_mirrors` sends only a request.

**Fix.** The tombstone keeps blinded tags of the inviters and of the removals of them that it held. The mirror accepts a request from another device, and joins only on a roster with a further such removal.
A member that has missed the exclusion therefore does not bring it back.

**Test.** `mirror_whose_addition_was_void_returns_by_request_only_to_a_current_roster`.
