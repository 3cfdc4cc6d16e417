# A full disk blocked the members behind it

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror with a full disk closed all links at each message, and online members did not reach each other.

**Cause.** Each import failed the commit, which discards all protocol state.

**Fix.** After such a failure, any node refuses every topic and forwards it. A write in a transaction of its own tests for room every 5 s. The first failure still closes all links once.

**Test.** `groups::paths::entries_pass_a_subscriber_whose_disk_is_full`
