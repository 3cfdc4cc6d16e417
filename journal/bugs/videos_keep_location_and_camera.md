# Videos keep their location or camera

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** FLV and Ogg videos were stored with their location, Matroska with a drone's position subtitles, and MP4 with the
camera's make.

**Cause:** FLV and Ogg counted as documents. The Matroska cleaner skipped the tracks, and the MP4 cleaner kept `hdlr` and `stsd`.

**Fix:** FLV, Ogg video and other containers without a cleaner are refused with `photo_metadata`, as is Matroska with a metadata
track or position subtitles. The names in `hdlr` and in visual sample entries become zeros, as do Matroska's encoder and track
names.

**Test:** `api::media::tests::camera_formats_are_never_stored_as_documents`,
`track_names_are_removed_and_subtitles_with_a_position_are_refused` and `handler_and_compressor_names_are_removed`.
