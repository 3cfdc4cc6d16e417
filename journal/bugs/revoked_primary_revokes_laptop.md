# A revoked primary revoked a confirmed laptop

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** After its own revocation a stolen phone revoked the laptop next to a group member. The replacement copied that into the root,
irreversibly.

**Cause.** `restore_root_removals` trusted every valid operation, but a recovered primary names a group's cut-offs only after it has synced the group.

**Fix.** A removal by a revoked signer only suspends, and never overrides a confirmation. On the roster, `ResumeDevice` under a later delegation ends
such a removal, so the laptop stays in the group.

**Test.** `revoked_primary_removes_no_device_through_a_group` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
