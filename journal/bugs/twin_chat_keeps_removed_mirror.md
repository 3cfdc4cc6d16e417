# A removed mirror stayed in half of a direct chat

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** Both users listed no mirror, while the relay still stored messages of the unlisted group.

**Cause.** Commands and views used only the given group id.

**Fix.** Changes of mirrors and exclusions apply to every active group of the conversation, and views list their union. A user that is added again is an admin, so that it can do so too.

**Upgrade.** A mirror that 0.3.0 left in one group stays: an upgrade drops nobody from a roster. Both users list it again, and removing it once more ends it in both groups.

**Test.** `mirrors_of_both_twins_are_listed_and_removed` in `crates/shardfeed-node/tests/node/groups/twin_chats.rs`.
