# A stranger's mirrored files evicted an admitted user

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** Twelve files in a stranger's group made a relay evict all 120 posts of an admitted user.

**Cause.** Kept files were evicted only beyond half of the budget, and the plan attributed the files of groups to nobody.

**Fix.** An unadmitted user's file is accepted only into free space, and all such files are evicted before any topic. Unfinished
transfers evict no entries.

**Test.** `mirrored_files_of_an_unadmitted_user_displace_no_post_of_an_admitted_one` in
`crates/shardfeed-node/tests/node/groups/file_budgets.rs`.
