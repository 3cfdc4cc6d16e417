# A failed rebuild made the node a new user

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A rebuild ran out of space. After `damaged/` was moved away, the node started as a new user and overwrote `store.keys`.

**Cause.** The new database got its schema at once, but its keys only with the first 50,000 positions. `store.keys` was read only beside an empty file.

**Fix.** A rebuild commits the keys first and removes its output if it fails. A database without device keys beside `store.keys` counts as damaged.

**Test.** `database_without_keys_gets_them_from_the_key_copy` in `crates/shardfeed-cli/tests/process/rebuilds.rs`, and `tests/reproductions/fixed/interrupted_rebuild_creates_new_user.py`.
