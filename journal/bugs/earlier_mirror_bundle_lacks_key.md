# A bundle from a mirror of 0.2.0 or 0.3.0 lacks the key after a rekey

**Status:** fixed in 0.4.0. The changelog says to upgrade a mirror before exporting a bundle from it.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code, as a lead.

**Symptom:** The importer stores the later messages, and waits for their key until it reaches the mirror or a member.

**Cause:** Those releases write no key package into a bundle (`bundle_gives_mirror_no_key_package`).

**Fix:** None is possible in the importer, because the file has no read key. After an upgrade, mirrors of both releases export the
packages that they had stored, and the messages open.

**Test:** None. The script needed a mirror that still ran 0.3.0, and was deleted.
