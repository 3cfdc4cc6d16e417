# A WebP file loses its orientation

**Found by:** an independent check of use in the field at fc745e9, by a model that wrote none of the code.

**Symptom:** An animated WebP file was stored without its orientation.

**Cause:** The animation was irrelevant. Its Exif chunk started with the identifier that JPEG uses, which the Exif reader does not
skip in WebP.

**Fix:** If the reader finds nothing, it gets the chunk without that prefix.

**Test:** `api::media::photo::tests::orientation_survives_from_xmp_and_from_a_prefixed_webp_chunk`.
