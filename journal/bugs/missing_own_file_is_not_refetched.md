# A missing own file was not fetched again

**Found by** an independent check of faults in the field at fc745e9, by a model that wrote none of the code.

**Symptom.** After another program emptied `blobs/own`, the only copies were on the relay.

**Cause.** Any missing file with a keeper was taken for one that the user had deleted.

**Fix.** A deletion by the user is recorded, and every other missing file is fetched. Files that were deleted under an earlier
release are fetched once more.

**Test.** `missing_own_file_is_fetched_again_unless_the_user_deleted_it` in
`crates/shardfeed-node/tests/node/groups/file_damage.rs`.
