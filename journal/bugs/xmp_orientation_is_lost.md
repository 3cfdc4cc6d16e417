# An orientation in XMP is lost

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** A photo whose orientation was only in XMP was stored without one.

**Cause:** Only Exif was read.

**Fix:** Without an Exif orientation, that of the XMP packet is written as Exif.

**Test:** `api::media::photo::tests::orientation_survives_from_xmp_and_from_a_prefixed_webp_chunk`.
