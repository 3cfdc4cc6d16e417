# The deletion of one entry removed the upload of a concurrent send

**Status:** fixed, unless the second entry follows its upload by over an hour or a restart.

**Found by:** an independent check of files at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Two sends uploaded the same file. The first entry was published and deleted, and the second was then confirmed although no node had its file.

**Cause:** One flag per file recorded that an upload awaited its entry, and the first entry cleared it.

**Fix:** Further uploads are counted. A retried upload makes exactly the same calls up to the deletion, so a plain count would keep and serve a deleted file for good.
The deletion therefore stops the file from being served at once, and its removal waits for the other entry: for an hour after the last upload, or until a restart or a discard.

Cost: after a retried upload, a deleted file can stay on its author's disk for up to an hour. The web app discards its unused uploads when its sends have ended.

**Test:** `second_upload_of_a_file_outlasts_the_deletion_of_the_first_entry` and `deleted_file_of_a_retried_upload_is_not_served_and_is_removed_later`
in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
