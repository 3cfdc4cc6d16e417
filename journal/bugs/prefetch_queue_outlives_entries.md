# The prefetch queue kept the files of deleted posts

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** The label said "Files to fetch" at every start.

**Cause:** Only a successful download removed a file.

**Fix:** The queue names the entries of each file, and drops a file without one.

**Test:** "the file of a deleted post leaves the prefetch queue" in `crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
