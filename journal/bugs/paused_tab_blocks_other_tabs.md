# A suspended tab blocked the others silently

**Found by:** an independent check of the browser device at fc745e9, by a model that wrote none of the code.

**Symptom:** A send hung, and the label said "Up to date".

**Cause:** Nothing checked that the tab with the node still answered.

**Fix:** A visible tab pings it. After 6 s without an answer it says "Waiting" and asks the user to close the other tabs. It
cannot take over, because the suspended worker keeps its exclusive file handles.

**Test:** "a tab says that the tab with the node does not answer" in `crates/shardfeed-cli/web/tests/browser-faults.spec.js`.
