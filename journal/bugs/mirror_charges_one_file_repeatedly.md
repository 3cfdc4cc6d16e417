# A mirror charged one file once per message

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** With 1.3 MB of files on disk and a quota of 8 MiB, a mirror reported 7.4 MB and evicted the only copy of a photo.

**Cause.** The size of a sealed copy was added for each reference to it.

**Fix.** A group is charged once per file, which is as old as its newest message. `author_bytes_max` counts the same way. A
background check after each start corrects the sums that earlier releases stored.

**Test.** `mirror_charges_a_file_once_until_its_last_message_is_deleted` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
