# A stale office device hid an officer's warnings, or undid a dismissal

**Status:** fixed.

**Found by:** reading the fold of the records for a stale or restored office device. The first and third symptoms were then seen on real processes.

**Symptom:** An office device that had missed an appointment and repeated it hid all of that officer's posts, current warnings included.
One that had missed a dismissal and changed the officer's title restored the officer. Dismissing an officer whom the device did not know reported success.

**Cause:** The greatest `officer` record replaced the others, with its term, and only a dismissal of an officer who had posted recorded that the term had ended.

**Fix:** An appointment for the village that the user already serves continues the earlier term. Every dismissal writes `ended_term`, and no record resumes
an ended term. Dismissing an unknown officer fails. A dismissal and a concurrent move to another village are still decided by their versions.

**Test:** The three tests with `stale_office_device` in their names in `crates/shardfeed-node/tests/node/community/channels.rs`.
