# A damaged certificate of another author's log cost its messages

**Status:** fixed.

**Found by:** an independent check of the operator's tools at 5727263, by a model that wrote none of the code, as a lead.

**Symptom:** After one flipped bit in that row, a rebuilt mirror had none of the 20 intact messages of the log.

**Cause:** The salvage dropped the row, and only the author's private shard has another copy of the announcement.

**Fix:** The salvage corrects one bit in a certificate or a record of up to 4 KiB by its checksum. After greater damage the
author's signature is gone, so the entries cannot be verified: they stay in `damaged-N` and come from peers. `doctor` names such a log.

**Test:** `tests/reproductions/fixed/damaged_log_certificate_drops_intact_messages.py`, and
`doctor_names_a_log_with_a_destroyed_certificate_until_a_peer_refills_it` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
