# The review did not name a profile change or a direct chat

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** It showed JSON, and "Left the chat" without a name.

**Cause:** Profiles had no description, and a direct chat has no name of its own.

**Fix:** It shows the profile's name, and the other user of the chat.

**Test:** "the review describes a profile, a direct chat and content of any type" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
