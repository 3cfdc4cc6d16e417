# `suspend` waited after each new link for a file that no node takes

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** With one file over 8 MiB, a suspension after a new link waited for seven attempts. It was found by reading.

**Cause:** A new link reset the count of failures that ends the wait.

**Fix:** After seven failures in total, a suspension waits for only two attempts on a new link, about 3.5 s.

**Test:** `suspension_waits_only_briefly_for_a_file_that_had_no_keeper_on_an_earlier_link` in
`crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
