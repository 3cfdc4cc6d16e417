# A handover omitted a cached file

**Found by:** an independent check of open leads at fc745e9, by a model that wrote none of the code.

**Symptom:** A leaver deleted the last copy of a photo, which it had only read.

**Cause:** Only durable files were offered, and the purge deleted cached ones too.

**Fix:** Complete cached files are offered. The list comes from the entries, because the scan for references may be behind. Cost:
a leaver reads its messages once per session, and uploads the cached files that the receiver does not keep.

**Test:** `leaver_delivers_a_cached_file`.
