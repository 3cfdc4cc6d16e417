# A departure on a stale device expelled members

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** Everyone whom the user's other device had invited became excluded.

**Cause.** The cut-offs were what the device and its first peer held.

**Fix.** Devices announce their membership heads in the settings, and the cut-offs cover those. The departure waits for a sync of the settings, but not for the operations themselves, which may be lost. An admin with several devices writes one more setting per change. Without a relay or another device, its departure [waits](offline_second_device_delays_departures.md) for up to 24 hours. That wait for every member that may invite broke departures over direct links, so others wait 10 s. Operations whose announcement no reachable peer holds are still cut; an admin can confirm their invitees.

**Test.** `departure_through_a_stale_member_keeps_the_operations_of_other_devices` and `departure_waits_for_the_settings_of_other_devices` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
