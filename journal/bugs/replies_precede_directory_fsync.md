# Commands succeeded before their files were durable

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** `relay setup`, `peer remove`, `export`, `blob get`, `bundle export` and `backup` left a directory, and two of them the file, unsynced.

**Cause.** They renamed a file, or created nested directories, without an fsync of each parent.

**Fix.** They share `sync_parent_directory` and `create_private_directory`, as do the exports of the bindings. No power loss was simulated.

**Test.** `tests/reproductions/fixed/replies_precede_directory_fsync.py`.
