# Four abandoned uploads blocked a group's files

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A mirror took no file of a group for about 100 s after one member was suspended.

**Cause.** A group had four slots, and transfers that had lost their holder kept theirs.

**Fix.** The four slots are per log, and count only transfers that have not lost their holder. A topic has 64 and a node 512.

**Test.** `slow_or_abandoned_uploads_of_one_member_delay_none_of_another` in
`crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
