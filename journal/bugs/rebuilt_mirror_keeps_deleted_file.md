# A rebuilt mirror keeps a file whose reference it lost

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 0fe6f77, by a model that wrote none of the code.

**Symptom:** If damage destroys a mirror's reference to a sealed file, and the message is deleted before an audit renews it, the file stays until it is evicted or the group is purged.

**Cause:** A mirror cannot read which files a message names, and `store.keys` omits the references.

**Fix:** A mirror has a second copy of each reference in the table `records`, from which a rebuild restores it. The copy counts against the group's quota.

An earlier attempt deleted a mirrored group's files without a reference at the end of the check after a start. The script passed. But with the message not deleted and its author offline,
a member then got 404 for the confirmed photo, which it downloads without the change. The mirror cannot tell the two cases apart.

**Test:** `tests/reproductions/fixed/rebuilt_mirror_keeps_deleted_file.py`.
