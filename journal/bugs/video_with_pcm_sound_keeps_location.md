# A video with uncompressed sound kept its position

**Status:** fixed.

**Found by:** an independent check of the fixes to storage and the API at 70783c6, by a model that wrote none of the code.

**Symptom:** A position block after a chunk of PCM sound stayed.

**Cause:** Every chunk of a track with one sample size was taken to extend to the next chunk.

**Fix:** For uncompressed sound, the sample entry gives the size. Only compressed sound without sizes stays uncertain; there the `gps ` index still applies.

**Test:** `tests/reproductions/fixed/video_with_pcm_sound_keeps_location.py`.
