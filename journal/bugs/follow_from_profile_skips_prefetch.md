# Following from a profile prefetched nothing

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** Voice notes that had arrived before the follow did not open offline.

**Cause:** The scan had passed those posts while their author was not followed.

**Fix:** Each new follow scanned the author's newest 500 posts. Public files are [no longer prefetched](../file-prefetch.md), so that code and its test are gone.
