# An upgrade resumes a revoked device

**Found by** an independent check of devices and rosters at 3757611, by a model that wrote none of the code.

**Symptom** By reading: a stored `ResumeDevice` could end a revocation that release 0.3.0 enforced.

**Cause** `ends_suspension` ignored the version of the operation.

**Fix** A resumption of version 1 ends only suspensions.

**Test** `resumption_of_version_1_ends_no_revocation`.
