# The router's churn test failed at seed 345

**Status:** the test was wrong, and is replaced. The router is unchanged.

**Found by:** a run of `random_topologies_converge_after_churn_and_release_all_state` beyond its default 100 seeds.

**Symptom:** the parents formed a loop exactly 10 s after the last link had opened.

**Cause:** the test took that for the last change. The damping of a flapping link ends 10 to 60 s after it opens, and in this seed two end after 9.0 and 10.0 s. The tree
had one root before, and again after 12.0 s. While it moves, a node keeps its old parent for up to 2 s, so parents can form a loop. That happens in 287 of 4,000 seeds.
In seed 3265 the tree moves after 25 s, which the test did not see.

**Fix:** the test checks the tree every 100 ms for 90 s. It must form within 10 s, recover from any later move within 5 s, and not break after 65 s. The replicas must agree
from 30 s on. Seeds 0 to 3,999 pass.

**Test:** the same, which always includes seeds 345 and 3265.
