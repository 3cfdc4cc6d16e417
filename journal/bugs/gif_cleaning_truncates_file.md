# Removing the metadata of a GIF truncated the file

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** A text that starts with `GIF89a` was stored as 14 bytes, and a GIF with a stray byte lost its later frames.

**Cause:** Every unknown block counted as the trailer.

**Fix:** A zero byte between blocks is skipped. A file with another unknown block, or without an image, is treated like any damaged photo: refused if it has metadata, and else stored unchanged.

**Test:** `a_gif_with_a_stray_byte_and_a_text_lose_nothing` in `crates/shardfeed-node/src/api/media/photo.rs`.
