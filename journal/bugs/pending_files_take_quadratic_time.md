# Replicating many files took quadratic time

**Status:** fixed.

**Found by:** the duration of a test in CI.

**Symptom:** Uploading 16,400 files to a mirror took 6 to 10 minutes in the simulated network.

**Cause:** Selecting a task, finishing one and finding a requested file each visited all tasks. Besides, an audit of all files
followed every 2 s during the upload.

**Fix:** The tasks are indexed by queue, due time, rank and file; their order is unchanged. An audit is repeated no sooner than
after 1 ms per file. Cost: with more than 2,000 files, a refilled mirror is shown as active that much later.

**Test:** `audit_compares_more_files_than_one_request_names` in `crates/shardfeed-node/tests/node/groups/file_losses.rs`. It is
unchanged, and asserts no duration.
