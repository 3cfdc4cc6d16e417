# A mirror refuses a valid addition after a void one

**Status:** fixed. An earlier fix (a40d922) was undone, because it [served the excluded admin](readmitted_mirror_serves_excluded_admin.md).

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** An admin that had been excluded added a mirror, which joined, learned that its addition was void and deleted the group. Another admin set the same mirror. Its state stays `refused`.

**Cause.** Both additions name the same admission. The tombstone admits it again only with an invitation, and `set_mirrors` sends only a request.

**Fix:** the mirror's rule stays. An admin that it refuses, and whose roster shows a void addition of that mirror, sends it an invitation, once per such
addition. The excluded admin's roster shows none.

**Test:** `mirror_whose_addition_was_void_returns_by_request`.
