# An ordinary word in a subtitle counts as a position

**Found by:** an independent check of the media fixes at 5997283, by a model that wrote none of the code.

**Symptom:** A Matroska file with the subtitle "With gratitude to all" was refused. In an MP4 file, that subtitle was erased.

**Cause:** The search for "atitude" matched any word with that ending.

**Fix:** A position is one of the whole words, followed within 16 bytes by a digit. On a lead of the same check, NUT files are
refused and the handler name of HEIF and AVIF files is erased; neither has a test.

**Test:** `api::media::isobmff::tests::subtitles_without_coordinates_stay`.
