# A stale device undid a departure

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** A device that missed a departure accepted the next invitation for its user.

**Cause.** It adopted any later admission on the roster.

**Fix.** It leaves if the user left one of the admissions in between.

**Test.** `device_that_missed_a_departure_accepts_no_later_invitation` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
