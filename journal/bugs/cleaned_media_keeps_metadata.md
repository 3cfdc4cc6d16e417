# Three cleaned formats keep metadata

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A motion photo without a JPEG end marker kept its video, a GIF87a file its comment, and WebM its track title.

**Cause:** Everything up to an end marker counted as image data; only GIF89a was recognised; Matroska tracks were skipped.

**Fix:** A JPEG whose image data holds the start of a video, Exif or XMP is refused as damaged. GIF87a is cleaned. Track names
become void.

**Test:** `a_video_behind_a_jpeg_without_an_end_marker_is_refused`, `camera_formats_are_never_stored_as_documents` and
`track_names_are_removed_and_subtitles_with_a_position_are_refused`.
