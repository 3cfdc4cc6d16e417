# Firefox stopped a send after a file was removed

**Found by:** the model that fixed the drafts, through a test that failed in about 1 of 10 runs in Firefox.

**Symptom:** Removing a file of a restored draft during its upload silently ended the send. The draft stayed.

**Cause:** The removal replaces the record of the files, after which Firefox cannot read those that came from it.

**Fix:** Each write reads the restored files again, and an upload waits for it. Waiting alone made every run fail.

**Test:** `media.spec.js` in Firefox: "a draft outlives its screen and the page, and is sent once without a removed file".
