# A group id that a mirror cannot verify can be occupied

**Status:** open.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Whoever knows the id of a group from before release 0.3.0, or of a user's own devices, can make a mirror refuse that group.

**Cause.** Such an id is keyed with the control secret, which a mirror must not have.

**Fix.** None; both options were analysed and not built. Accepting an own-devices group only from its founder does nothing, because the attacker names itself as the founder. Keeping two groups under one id needs a second key for topics in the store and in sync, since signed announcements and claims name the id. A new id would be a new group. No data is exposed, and the members can choose another mirror.

**Test.** `stranger_cannot_occupy_the_id_of_an_own_devices_group` in `crates/shardfeed-node/src/app/groups/mirrors/tests.rs` is expected to fail.
