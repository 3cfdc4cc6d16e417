# A second start in Firefox on a full disk can fail

**Status:** fixed, unless Firefox is left no space to close the files.

**Found by:** the model that fixed [the first start](firefox_does_not_start_on_full_disk.md).

**Symptom:** After a start that used the reserve, with the disk filled again, 7 of 16 further starts failed with "acquire sync access handle: UnknownError". So did every start after a page was closed on a full disk, even with room again.

**Cause:** Firefox marks each open file in its metadata, and needs over 64 KiB of free space to remove the mark. While a mark is left, it opens no file of the origin until the browser restarts.
In its source, the query of `GetMaybeTrackedUsage` has a syntax error. The app took the last free space itself when it created its reserve again.

**Fix:** The page deletes a part of the reserve before each stop of the node. The parts are files of the origin, so Firefox runs that deletion and the closes on one queue. The worker creates parts only while 512 KiB more are free.
If the page crashes on a full disk, the reserve is used up, or another program takes the space within the 150 ms before the closes, the app tells the user to restart the browser, which removes the marks. No data is lost.

Doubling the reserve, and keeping the page from opening the file system, did not help.

Release 0.4.0 kept the reserve in IndexedDB, and released it only at a stop. Its failures looked like [an erased account](firefox_erases_account_on_full_disk.md), but the files were intact.
These are runs of `firefox_erases_unpersisted_account_on_full_disk.mjs`, or of a copy that logs the files and marks, 10 to 24 at a time on 32 cores:

| Reserve | Load average | Runs that needed a restart | Why |
|---|--:|--:|---|
| IndexedDB, released at each stop | about 70 | 1 of 14 | The next worker loaded the engine for a second before it opened a file, and the space was gone by then. Such starts used up the reserve. |
| Also released when an opening fails | about 60 | 0 of 26 | |
| The same | about 150 | 5 of 31 | In both logged runs 11 or 12 of 14 marks remained although the part had been deleted, so the deletion probably came after most closes. |
| Files, released at both times | 100-150 | 0 of 41 | |

The first row and 16 runs of the second lack the script's step with three tabs.

No script can remove a mark without deleting its file: `RescanTrackedUsages` does it when Firefox initializes the origin, and `EnsureUsageIsKnown` refuses every writer until then.
Copying the store to IndexedDB, deleting its files and writing them back might avoid the restart. It was not built, because it would move the only copy of an account on a disk that was just full.

**Test:** `tests/reproductions/fixed/firefox_second_start_on_full_disk_fails.mjs` and `firefox_close_on_full_disk_prevents_start.mjs`.
`tests/reproductions/open/firefox_without_reserve_needs_restart.mjs` shows the remaining case, and is expected to fail.
