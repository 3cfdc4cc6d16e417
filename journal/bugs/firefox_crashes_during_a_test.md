# Firefox crashes now and then during a test

**Status:** open; the fault is in Firefox, and its trigger is unknown.

**Found by:** the CI run of 592f0b0.

**Symptom:** `firefox_close_on_full_disk_prevents_start` failed because the browser was gone after a navigation. The kernel logged a segmentation fault
of a `DOM Worker` thread at address 0x10, at offset 0x37d0410 of `libxul.so`. The same fault had occurred once before, during a first page load. The machine was busy both times.

**Attempt:** 60 further runs of that script, 30 at a time, all passed without a fault. The test is unchanged, and can fail again.
