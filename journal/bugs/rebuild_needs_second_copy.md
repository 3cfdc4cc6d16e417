# A rebuild needed room for a second copy

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay at 57% of its disk failed its rebuild, logged over 10,000 errors per second, and then failed every start.

**Cause.** The salvage copied everything through a WAL that was not bounded in bytes, and a failed rebuild left the running node with an empty database in memory.

**Fix.** It commits after each MiB: first the user's logs and the groups, then other users' public logs while there is room. If the first part does not fit, the node stops with a message instead of dropping data that may exist nowhere else, and the next start tries again.

**Test.** `tests/reproductions/fixed/rebuild_needs_second_copy.py`.
