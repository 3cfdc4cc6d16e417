# A backup omitted files that could not be listed

**Found by** an independent check of the storage fixes at 5997283, by a model that wrote none of the code.

**Symptom.** While listing `blobs/own` failed with EIO, `backup` exited with 0 and copied none of 5 files. Release 0.3.0 failed the command.

**Cause.** The snapshot took its files from an incomplete index.

**Fix.** A snapshot requires the complete index, so the command fails with the error of the listing.

**Test.** `tests/reproductions/fixed/unlisted_files_are_omitted_from_backup.py`.
