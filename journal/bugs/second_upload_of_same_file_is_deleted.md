# The deletion of one entry removed the upload of a concurrent send

**Status:** fixed.

**Found by:** an independent check of files at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Two sends uploaded the same file. The first entry was published and deleted, and the second was then confirmed although no node had its file.

**Cause:** One flag per file recorded that an upload awaited its entry, and the first entry cleared it.

**Fix:** A publication fails with `unknown_file` if it names a file that the device neither holds nor knows from a stored entry. The client uploads it again.

Release 0.4.0 counted the further uploads instead. A retry and a concurrent send make the same calls, so a deleted file stayed for an hour, and a later entry still lost it.

**Test:** `second_entry_with_an_equal_upload_is_confirmed_only_with_its_file` and `deleted_file_of_a_retried_upload_is_removed_at_once`
in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
