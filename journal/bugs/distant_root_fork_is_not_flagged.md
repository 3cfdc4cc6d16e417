# Two followers do not flag a distant root fork

**Status:** open.

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Two followers hold heads from different branches, 40 entries apart, and neither flags a fork until one of them reaches a relay or a
device of the author.

**Cause.** A head travels with the hashes of its last 32 predecessors. An older head lies inside a peak, and neither follower has the path.

**Fix.** None is possible while followers fetch less than the whole root. A stale head and a forked one differ only in one hash of the longer chain,
and its holder cannot know beforehand which one it will be asked for, so it would need data for every entry. Flagging every undecided head would
report honest authors, and a larger window only moves the limit. The undecided head is kept and replicated, so the first holder of the whole root
flags the fork for all.

**Test.** `tests/reproductions/open/distant_root_fork_is_not_flagged.py` is an expected failure.
