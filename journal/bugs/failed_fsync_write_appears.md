# A write whose fsync failed appeared after a restart

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A post got status 500 and was not listed, but was published after a kill.

**Cause.** SQLite writes the commit frame before the fsync and rolls back only in memory, so the next start recovered the frame.

**Fix.** After such a commit the WAL is truncated to its committed length before the reply, which has status 507. If that fails too, the node stops without a reply. `write_private_file`, which saves `config.toml` and the token, lacked an fsync of its directory and has one too; no test covers that.

**Test.** `tests/reproductions/fixed/failed_fsync_write_appears.py`.
