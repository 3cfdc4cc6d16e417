# A future-dated post rose above later posts

**Found by** an independent check of clients' request histories at fc745e9, by a model that wrote none of the code.

**Symptom.** After the reader's restart, a post dated 620 s ahead moved above three that had arrived after it.

**Cause.** Once the signed time was near, the store took that for a correction of its own clock.

**Fix.** Such an entry moves only if the node started or its clock jumped since the arrival, and either four authors were ahead by the same time, or its time has come and no other user's entry confirmed the old clock by arriving later with an earlier date.

**Test.** `crates/shardfeed-store/tests/store/clocks.rs`.
