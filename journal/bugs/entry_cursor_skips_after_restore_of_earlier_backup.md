# An entry cursor skipped messages after the restore of an earlier backup

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** After a backup from 0.3.0 was restored, `order=arrival&after=ID` skipped 20 of 36 messages.

**Cause:** A restore was recognised by the incarnation in a record that earlier releases lack.

**Fix:** The check of the identity, which detects the restore, creates that record with the previous incarnation.

**Test:** `tests/reproductions/fixed/entry_cursor_skips_after_restore_of_earlier_backup.py`.
