# A GIF with a stray byte kept its comment

**Status:** fixed.

**Found by:** an independent check of the fixes to the store and the clients at 5a5bebb, by a model that wrote none of the code.

**Symptom:** The file was stored unchanged.

**Cause:** A regression from the fix of [gif_cleaning_truncates_file](gif_cleaning_truncates_file.md): a comment was not among the markers for which a damaged photo is refused.

**Fix:** It is, for a GIF.

**Test:** `a_gif_with_a_stray_byte_and_a_text_lose_nothing` in `crates/shardfeed-node/src/api/media/photo.rs`.
