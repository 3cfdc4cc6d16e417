# A refused batch blocked a pending join

**Found by** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** A bot that retried a batch with a post and a message for a group that it was joining stayed in `joining`.

**Cause.** The post was written before the message was refused. A call that fails after a write reloads the application state and closes the control circuits.

**Fix.** A batch checks the right to post in each of its groups before it writes. A call that fails after a write for another reason still closes those circuits.

**Test.** `tests/reproductions/fixed/refused_batch_blocks_join.py`.
