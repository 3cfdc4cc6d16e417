# A revocation cut a live device

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** Under a later primary, another device's operations were void and its message late until it reconnected.

**Cause.** The revocation confirmed only the devices whose logs the primary held.

**Fix.** It also confirms up to 256 of the root's live devices.

**Test.** `revocation_by_a_later_primary_cuts_no_live_device` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`.
