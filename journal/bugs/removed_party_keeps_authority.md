# A removed party keeps some authority

**Status:** fixed for a revoked device and for high cut-offs. A post from a leaver's restored copy is marked `late`, and the invitees that low cut-offs void are `unconfirmed`.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** A device that was revoked without cut-offs could add a user, who then read the group. A leaver could post from a restored copy of its store. Its modified client can post, void invitations with low cut-offs, or keep its rights with high ones.

**Cause.** Cut-offs are the remover's word, and an author chooses its own predecessors.

**Fix.** Members refuse an addition by such a device from a peer that is not on the roster.

Declining the messages of the device that signed the departure beyond its cut-offs (e1d8a23) was built and undone. A copied directory has the same device id, so its
original deleted the only copy of a message from before the departure (`original_deletes_unsent_message_after_copy_leaves`).

Storing those messages without showing them (eb8bc51) was also built and undone. A departure names only the logs that its device holds at that moment, so the rule hid honest messages:
[copy_deletes_withheld_message_after_original_leaves](copy_deletes_withheld_message_after_original_leaves.md). Limiting it to the signing generation would miss every detected restore, which starts a new one.

The leaver's other devices stay unlimited, because their later messages equal unsent ones, which must be delivered. So does a member that has not heard of the departure. The leaver reads nothing new, and an admin can hide all of its messages.

Keeping a leaver's operations that another user's concurrent operation names as an ancestor was built. It kept the invitees of a departure with low cut-offs, but it let any member restore a former admin's rights and be appointed by it,
so it was withdrawn. The two histories are the same graph of operations, and so no rule on the graph separates them.

High cut-offs were thought to equal announced heads that have not arrived. That was wrong, because an announced head has a hash: [roster rules](../roster-rules.md).

**What the user sees.** A message beyond its author's departure is `late` for every member, also an honest one from another device or a copy. The mark limits nothing, so it cannot lose a message.
A departure that names no message log marks none, or [a purge](departure_after_purge_marks_history_late.md) would mark the whole history. A modified client can use that, or a high cut-off, to avoid the mark; hiding the author works regardless.
One call admits all unconfirmed users that the admin was shown.

**Test.** `invitee_of_a_device_that_is_revoked_without_cut_offs_gets_no_key` in `crates/shardfeed-node/tests/node/groups/stale_revocations.rs`; `post_from_a_leavers_restored_store_is_late_and_an_admin_can_hide_its_author`
and `admin_admits_all_invitees_that_a_stale_departure_left_unconfirmed` in `stale_departures.rs` beside it. In `crates/shardfeed-core/src/group/tests/conflicts.rs`,
`departure_without_cut_offs_leaves_its_invitee_unconfirmed_until_an_admin_adds_it` and `departure_with_a_high_cut_off_covers_no_later_operation`; `member_cannot_restore_the_authority_of_an_admin_that_left` shows why the attempt was withdrawn.
