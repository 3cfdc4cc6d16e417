# A decline on a stale device left the group

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** The user had accepted on another device. Both left and deleted their messages.

**Cause.** A decline was shared as a departure, which outranks an acceptance.

**Fix.** It ranks below an acceptance until it is appended, and waits for a sync of the settings, for up to 24 hours. [offline_second_device_delays_departures](offline_second_device_delays_departures.md) shortened that wait for users without a relay.

**Test.** `decline_on_a_stale_device_yields_to_an_acceptance` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
