# Firefox crashes now and then during a test

**Status:** the fault is in Firefox. The app avoids its trigger, unless one task of the worker outlasts 150 ms when the page closes.

**Found by:** the CI run of 592f0b0.

**Symptom:** `firefox_close_on_full_disk_prevents_start` failed because the browser was gone after a navigation. The kernel logged a segmentation fault
of a `DOM Worker` thread at address 0x10, at offset 0x37d0410 of `libxul.so`. The same fault had occurred once before, during a first page load. The machine was busy both times.

**Cause:** Terminating a worker closes its `FileSystemSyncAccessHandle`s, which clears their `mWorkerRef`. If the worker is inside a call on one, that call's completion can run
afterwards and use the reference. A page without Shardfeed that terminates a worker during such calls crashed at the same offset in 2 of 3 runs, after 83 and 121 terminations.

**Fix:** In Firefox the page tells the worker to halt between two tasks, and blocks for 150 ms before it terminates it. With that, the page without Shardfeed had no crash in 576 terminations.
One of its three runs stopped answering, with and without the halt, for a reason that was not found. The halted worker no longer saves its checkpoints while the page closes, as in other browsers.
A closing page cannot wait for an answer, because it shares no memory with the worker.

**Test:** `tests/reproductions/fixed/firefox_crashes_during_a_test.mjs` checks that the worker writes nothing before its termination.
