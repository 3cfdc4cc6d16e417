# Direct chats showed no user id

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** Chats with two people of one name looked the same.

**Cause:** The title was the bare name.

**Fix:** The list, the header, the member screen and the mirror dialog show the id prefix.

**Test:** "a direct chat shows the other user's id, and its declined invitation" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
