# A member on a slow link got no receipt in a busy group

**Found by** an independent check of delivery at fc745e9, by a model that wrote none of the code.

**Symptom.** While messages were less than a round trip apart, a newcomer kept waiting for the history, and its message stayed
unconfirmed.

**Cause.** A receipt circuit led only to a port whose last report had the same digest, and the report over the slow link was
always older.

**Fix.** Without such a port, it leads to one that has been given the same updates, if either has yet to acknowledge some.

**Test.** `member_gets_receipts_while_messages_are_less_than_a_round_trip_apart` in
`crates/shardfeed-node/tests/node/receipts.rs`.
