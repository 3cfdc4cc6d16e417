# A sandboxed relay needed room for a second copy to be backed up

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** Under its systemd unit, a relay that used over half of its disk had no online backup.

**Cause.** The node could not write to the backup disk, so it wrote a whole copy into its data directory first.

**Fix.** The node sends the snapshot through the API, and the command writes it with its own rights. As a `POST` whose empty body the node did not read, about one stream in ten ended early under load; as a `GET`, none of 60 did.

**Test.** `tests/reproductions/fixed/staged_backup_fills_relay_disk.py`.
