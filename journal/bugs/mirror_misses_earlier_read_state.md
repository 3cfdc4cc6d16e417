# A default mirror missed earlier read state

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** What was read before the default mirror was set was unread after a recovery.

**Cause.** Earlier marks and notifications were published only when a device was linked by code or confirmed.

**Fix.** A device publishes them at the first sync of the own-devices group after any time without another device or a mirror.

**Test.** `recovery_keeps_the_read_state_from_before_the_default_mirror` in `crates/shardfeed-node/tests/node/identity/recovered_state.rs`.
