# A pasted code with typographic dashes was refused

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** Codes with en dashes or non-breaking hyphens, or inside `【】`, were refused.

**Cause:** NFKC does not fold those dashes, and the list of enclosing punctuation lacked those brackets.

**Fix:** `normalize_code` folds the dashes to `-` and trims more kinds of brackets.

**Test:** `typed_forms_equal_the_clean_form` in `crates/shardfeed-core/src/input.rs`.
