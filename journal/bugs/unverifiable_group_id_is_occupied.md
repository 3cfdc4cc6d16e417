# A group id that a mirror cannot verify can be occupied

**Status:** fixed for direct chats and other groups without a name. Open for a user's own devices and for named groups from before release 0.3.0.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Whoever knows the id of a group from before release 0.3.0, or of a user's own devices, can make a mirror refuse that group.

**Cause.** Such an id is keyed with the control secret, which a mirror must not have.

**Fix.** If the control secret protects neither a name nor an epoch key, a member sends the whole descriptor. The mirror computes the id, deletes a group that has another descriptor under it,
and refuses other descriptors until it has joined. It stores only the mirror's form, and learns no further key. Any id is also free again once the mirror has left the occupier's group and handed it over,
so an operator can end an occupation. Before, the ended record refused the real group for good.

The same proof for a user's own devices was built, and passed the test below. It was withdrawn: the control secret yields the initial epoch key, so the mirror could read the user's settings. For a named group it reveals the name.
Without that secret, an occupier's request has the same form as a member's, so every rule that lets the member displace the occupier also lets a stranger delete a real group. The id is one BLAKE3 compression of a public block, so no
intermediate value proves it without revealing the key; only a zero-knowledge proof would. A verifiable id for new users alone needs a flag that a device can read from the recovery phrase, which has no spare bits.
Keeping two groups under one id needs a second key for topics in the store and in sync, and was not built. No data is exposed, and the members can choose another mirror.

**Test.** `legacy_direct_chat_replaces_the_group_that_occupies_its_id`, `forged_request_does_not_replace_an_unfinished_one_with_a_verified_id` and `operator_frees_an_occupied_id_by_leaving_the_group` in
`crates/shardfeed-node/src/app/groups/mirrors/tests.rs`. `stranger_cannot_occupy_the_id_of_an_own_devices_group` beside them is expected to fail.
