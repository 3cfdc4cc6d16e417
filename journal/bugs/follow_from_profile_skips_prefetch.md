# Following from a profile prefetched nothing

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** Voice notes that had arrived before the follow did not open offline.

**Cause:** The scan had passed those posts while their author was not followed.

**Fix:** Each new follow scans the author's newest 500 posts.

**Test:** "following a user prefetches the files of posts that arrived before" in
`crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
