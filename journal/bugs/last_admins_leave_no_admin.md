# An invitee that never joined became the only admin

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** After two admins left concurrently, nobody in the group could administer it.

**Cause.** The roster appoints the member that was added first, and cannot tell whether it has joined.

**Fix.** A resigning admin names the users that have not joined. While all admins are such users, the most senior joined member appoints itself. Preferring members that have written an operation was rejected, because a late join would void what the successor did. In such a group a modified client can appoint itself too.

**Upgrade.** A group that 0.3.0 left in this state is not repaired. Its departures name no pending invitee, and no member can prove to the others that the invitee has not joined. If the invitee declines, the next member becomes an admin; otherwise the members need a new group.

**Test.** `member_that_has_joined_succeeds_the_last_admins` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
