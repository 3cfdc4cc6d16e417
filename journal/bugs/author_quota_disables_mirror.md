# One member's quota stopped a mirror for the whole group

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror refused the departure of a member at `author_bytes_max`, never reached the next epoch, and stored no further
message.

**Cause.** The author's quota applied to membership logs.

**Fix.** They are always sent, and are imported within a reserve for each author and group: a tenth of `author_bytes_max`, and at
least 4 MiB. A mirror is `full` for a member whose messages it refuses.

**Test.** `mirror_takes_the_deletion_and_the_departure_of_a_member_at_its_quota` in
`crates/shardfeed-node/tests/node/groups/author_quotas.rs`.
