# A mirror refuses a valid addition after a void one

**Status:** open. A fix (a40d922) was undone, because it [served the excluded admin](readmitted_mirror_serves_excluded_admin.md). Adding the mirror by an invitation, `App::add_mirror`, brings it back.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** An admin that had been excluded added a mirror, which joined, learned that its addition was void and deleted the group. Another admin set the same mirror. Its state stays `refused`.

**Cause.** Both additions name the same admission. The tombstone admits it again only with an invitation, and `set_mirrors` sends only a request.

**Fix.** None yet. Accepting every request would let the excluded admin bring the mirror back. The tombstone would have to name the removal that voided the addition, and the mirror join only on a roster that has it.

**Test.** `mirror_whose_addition_was_void_returns_by_request` is expected to fail.
