# One unreadable file failed every backup

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code.

**Symptom:** With a bad sector in one kept attachment, no backup succeeded.

**Cause:** Any read error ended the snapshot.

**Fix:** The verification before a backup marks the file as damaged. The backup has zeros for the unreadable sectors of such a
file, and reports it. A read error in another file still fails the backup, so that none is damaged silently.

**Test:** `tests/reproductions/fixed/unreadable_file_prevents_every_backup.py`.
