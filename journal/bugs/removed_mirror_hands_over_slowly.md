# A replaced mirror hands over slowly

**Status:** fixed.

**Found by:** a run of the script of [replacement_mirror_lacks_old_files](replacement_mirror_lacks_old_files.md) at c503841, by a model.

**Symptom:** the old mirror had not deleted a group with a file of 4 MB after 80 s, on a link of 2 Mbit/s. Sixteen concurrent runs, four per build,
show a regression in two steps:

| Build | Whole script, s | Timeouts |
|---|---|--:|
| 5727263 | 53, 54, 55, 55 | 0 |
| d3eb3b1 | 52, 71, 71, 72 | 0 |
| c458fb5 | 74, 86, 86 | 1 |
| 6b653f4 | 73, 75, 81, 89 | 0 |

**Cause:** the new mirror is not on the old one's roster, so its receipt does not count. If it connected first, it got the whole upload, and each session
with the admin was cancelled meanwhile. The router then backed off from the admin, which got the file a second time. This was also the cause of
the occasional timeout of that script.

**Fix:** a receiver whose receipt counts takes precedence, and an upload to any other is cancelled for it.

**Test:** `replaced_mirror_uploads_a_file_once_over_a_slow_link`.
