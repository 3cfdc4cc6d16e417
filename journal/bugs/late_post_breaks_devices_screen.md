# A late post broke the device screen

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** No late entry could be reviewed.

**Cause:** `String()` was called on a content field, which may hold any JSON.

**Fix:** The screen reads fields with `readString` and `readId`.

**Test:** "the review describes a profile, a direct chat and content of any type" in
`crates/shardfeed-cli/web/tests/screens.spec.js`.
