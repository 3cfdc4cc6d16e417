# Late messages that only removed parties accepted reach no member

**Status:** fixed.

**Found by** a review of the fix of [handover_drops_excluded_authors_messages](handover_drops_excluded_authors_messages.md), by a model.

**Symptom.** An author and the only other holder of its message are both excluded by an admin that lacks the message. No member gets it. Both keep and show
it, until their users delete the chat. The same holds for revoked devices.

**Cause.** A receiver takes nothing beyond a cut-off on the word of an excluded member or a revoked device.

**Earlier attempt.** None. Compare two histories: the two exchange the message before their exclusion, or they do so afterwards, offline, with any clock. In both, no remaining
party has seen the message, and nothing within either cut-off depends on it, so the receiver gets the same bytes. Accepting the first accepts the second: any two excluded users,
or one with two devices, could post after their exclusion with unmodified clients.

**Fix.** That argument holds only for automatic acceptance. The message is stored without effect, and an admin keeps it. See [device-trust.md](../device-trust.md).

**Test.** `admin_keeps_a_message_that_only_excluded_members_accepted` in `crates/shardfeed-node/tests/node/groups/handover/late_entries.rs`.
