# A cancelled send kept its uploads

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A file that was never sent stayed on the device, and anyone with its id could fetch it.

**Cause:** The app forgot the finished uploads of an attempt.

**Fix:** The app records each upload, and discards them once no tab is sending and at each start. `DELETE
/v1/blobs/ID?unused_upload=true` keeps a file that an entry names.

**Test:** "a cancelled send deletes its uploads, except those that an entry names" in
`crates/shardfeed-cli/web/tests/drafts.spec.js`.
