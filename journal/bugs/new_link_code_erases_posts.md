# Replacing a used link code erased what the device wrote

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** The screen did not say that the code was used, and a new code needed "Erase and continue".

**Cause:** `join_user` treated every code as another account, and the refusal was only logged.

**Fix:** A code of the same user replaces the pending one. The status has `is_link_code_used`, which the app shows.

**Test:** "a new link code replaces a used one and keeps the post" in `crates/shardfeed-cli/web/tests/screens.spec.js`, and
`new_link_code_of_the_same_user_needs_no_discard_and_keeps_the_posts` in `crates/shardfeed-node/tests/node/identity/joining.rs`.
