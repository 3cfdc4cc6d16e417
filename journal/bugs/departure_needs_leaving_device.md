# Only the leaving device delivered a departure

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** With that device off, the members kept the leaver as their only admin.

**Cause.** Other devices never appended a departure, and got only its notice.

**Fix.** They get the operation from the leaver, or append their own when a member still accepts them after 30 s. Its cut-offs cover the announced heads and those in the notice of the first departure.

**Test.** `another_device_delivers_a_departure` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
