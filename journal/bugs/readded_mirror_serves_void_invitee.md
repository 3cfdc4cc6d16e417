# A mirror that was added again served a void invitee

**Status:** fixed.

**Found by** a review of the fix of [readded_mirror_serves_excluded_member](readded_mirror_serves_excluded_member.md), by a model.

**Symptom.** A mirror knew that an addition was void, deleted the group, and was added again by a stale admin. It gave that invitee the admin's new messages.

**Cause.** The tombstone named only the targets of removals.

**Fix.** It also keeps a keyed tag of each void invitee and, if there is one, of each removal and demotion. The mirror refuses those invitees until it holds all of
these operations again, and then follows its roster. Cost: 6 bytes per tag. Earlier tombstones have none.

**Test.** `mirror_that_is_added_again_refuses_an_invitee_whose_addition_was_void` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`.
