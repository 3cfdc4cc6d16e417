# Files without a holder kept a new photo from being uploaded

**Found by** an independent check of mirrors, files and budgets at fc745e9, by a model that wrote none of the code.

**Symptom.** A phone with about 120 unavailable older files uploaded nothing in two connections of 65 s.

**Cause.** Fetches and uploads shared four slots, a start ordered tasks by key, and each link reset their failure counts.

**Fix.** Fetches and uploads have four slots each. Newer entries go first, and a task that fails three times goes behind the
others, also across links.

**Test.** `new_file_is_uploaded_while_many_older_ones_have_no_holder_or_no_keeper` in
`crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
