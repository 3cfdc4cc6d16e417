# A restarted direct chat dropped a message that was written offline

**Status:** fixed.

**Found by** an independent check of the core at 5727263, by a model that wrote none of the code.

**Symptom.** A user left a direct chat and started it again. The partner, offline, wrote to the first group. The user never got that message, and nothing showed it as waiting.

**Cause.** Only a write invited the user to the first group again, and this one preceded the news of the departure.

**Fix.** The review of a conversation invites the user again if an own message follows its departure, and so does the group with which it restarted. Logical clocks give that order.
Without such a message the history that the user left stays away. A message whose clock precedes the departure's counts as part of that history, also if a slow clock or a delayed departure caused it.

**Test.** `restarted_chat_delivers_only_after_a_write_that_follows_the_departure` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`.
