# A mirror that was added again served an excluded member

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror deleted a group, was added by a stale admin, and served a member whose exclusion it had known.

**Cause.** Its tombstone kept only its own admission.

**Fix.** The tombstone keeps a keyed tag of 6 bytes per removed party. The mirror refuses those until it holds their removal. Tombstones of earlier releases have no tags. Void invitees are [tagged too](readded_mirror_serves_void_invitee.md).

**Test.** `mirror_that_is_added_again_refuses_a_member_whose_exclusion_it_deleted` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`.
