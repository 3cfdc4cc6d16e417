# Some raw photos keep their location

**Found by:** an independent check of use in the field at fc745e9, by a model that wrote none of the code.

**Symptom:** Minolta, Canon CRW, Sigma and RED files were stored unchanged, with position and owner.

**Cause:** The table of formats to refuse lacked their signatures.

**Fix:** The table has them, and further picture and video containers that hold metadata. A general file type library was not
used: refusing whatever it calls an image would rest on signatures of two bytes, and so refuse documents.

**Test:** `api::media::tests::camera_formats_are_never_stored_as_documents`.
