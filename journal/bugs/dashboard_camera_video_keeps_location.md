# Videos of dashboard cameras kept their position

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** Synthetic files in the layouts of Novatek and Garmin cameras, and a QuickTime file that starts with `pnot`, were stored with their position.

**Cause:** The parts of `mdat` that no track names stayed. Subtitles were searched only for words. Four first boxes of QuickTime were not recognised.

**Fix:** Whatever the remaining tracks do not name is erased, and so are the blocks that a `gps ` box lists. A plain-text track with a binary sample
is removed. Where the tables do not give exact extents (one size for all samples, fragments, encryption), the data is kept.

**Test:** `tests/reproductions/fixed/dashboard_camera_video_keeps_location.py`.
