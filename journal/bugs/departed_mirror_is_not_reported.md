# A mirror left a chat silently

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** After a relay declined or stopped mirroring, the app still said that it held the chats.

**Cause:** Group events omit mirrors, and the network screen described only the default.

**Fix:** `GET /v1/groups/ID/departed-mirrors` feeds a notice for the admins of a chat without a mirror, and the network screen
counts such chats.

**Test:** "an admin is told that the relay stopped mirroring a chat" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
