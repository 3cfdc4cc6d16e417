# An interrupted backup left a copy in the data directory

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After Ctrl-C, `backup-RANDOM` stayed for ever, outside the budget and with posts that were deleted since.

**Cause.** Only the interrupted command would have removed its staging directory.

**Fix.** The node sends the snapshot through the API, and the command writes it with its own rights. A start deletes the directories that release 0.3.0 left.

**Test.** `start_deletes_only_the_staging_directory_of_an_interrupted_backup` in the upgrade tests, and `tests/reproductions/fixed/interrupted_staged_backup_stays.py`. An independent check at 5997283 replaced that script by a stricter one. The first waited for a staging directory, so after the fix it interrupted nothing. The second requires that SIGINT arrives during the copy, and checks for a second copy and for the deleted post both before and after the restart.
