# A reply below a deleted reply missed its thread

**Found by** an independent check of the handover at 5997283, by a model that wrote none of the code.

**Symptom.** A reply to an answer whose question was deleted reached neither the post's author nor a reader.

**Cause.** The list of ancestors ended at the deleted reply, so the hint had the wrong recipient and thread tag.

**Fix.** The annotation of a deleted reply is also indexed by that reply's id, and the list continues at the parent that it states. Only an annotation
by the reply's author counts.

**Test.** `reply_below_a_deleted_reply_reaches_the_thread` in `crates/shardfeed-node/tests/node/social/threads.rs`.
