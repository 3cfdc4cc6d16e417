# An interrupted backup left a copy in the data directory

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After Ctrl-C, `backup-RANDOM` stayed for ever, outside the budget and with posts that were deleted since.

**Cause.** Only the interrupted command would have removed its staging directory.

**Fix.** The node sends the snapshot through the API, and the command writes it with its own rights. A start deletes the directories that release 0.3.0 left.

**Test.** `start_deletes_only_the_staging_directory_of_an_interrupted_backup` in the upgrade tests, and `tests/reproductions/fixed/interrupted_staged_backup_stays.py`.
