# Four texts were inaccurate

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** A declined invitation read "You left", a cancelled one "You were removed", blocking did not mention the unfollow, and
posts had no date after midnight.

**Cause:** One state covers both endings of each pair, and rows were rendered again only for a changed entry.

**Fix:** The texts name both endings and the unfollow, and rows depend on the date.

**Test:** The last three tests in `crates/shardfeed-cli/web/tests/screens.spec.js`.
