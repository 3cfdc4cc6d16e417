# A quota refused deletions

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A relay kept and spread four deleted posts of an author at `author_bytes_max`. `admitted_only` had the same effect.

**Cause.** Senders omitted all logs of a refused author, and the import applied the limits to deletion proofs.

**Fix.** A sender reduces a refused log to the proofs whose target the receiver may hold. The receiver takes the first proof for
each stored entry at any limit, with the announcement and certificate that verify it. That bounds the exempt data by the stored
entries.

**Test.** `no_limit_refuses_the_deletion_of_a_stored_post` in `crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
