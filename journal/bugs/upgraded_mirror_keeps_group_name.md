# The upgrade backup of a mirror of release 0.1.0 has group names

**Status:** open. No change was made, because both remedies break the rollback that the backup exists for. Release 0.1.0 stores the name in the group's descriptor, from which it computes the group id. Overwriting the name therefore changes the id, and deleting the record or the backup loses the mirrored group. The name stays in `upgrade-backup-1` until that expires. The mirror's operator could already read it under 0.1.0.

**Found by** an independent check of mirrors at fc745e9, by a model that wrote none of the code.

**Symptom.** After the upgrade, the database in `upgrade-backup-1` contains the group's name.

**Cause.** The backup is a copy from before the descriptors are reduced to the mirror's form.

**Test.** `tests/reproductions/open/upgraded_mirror_keeps_group_name.py`.
