# A device printed an outdated peer key after a rebuild

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** The printed address failed with `key_mismatch`.

**Cause.** The rebuilt file counted as a copy, which gets a new transport key, while the running node kept reporting the first.

**Fix.** The rebuilt store renews only the lower half of its incarnation, like a restore in place, so the key stays and peers' pins hold. A damaged copy still gets a new key.

**Test.** `read_marks_and_the_peer_key_survive` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
