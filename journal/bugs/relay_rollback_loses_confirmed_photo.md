# A rollback of a relay's disk lost a confirmed photo

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** After a rollback in place, the relay fetched the post again but never its photo, which kept its mark.

**Cause.** Devices compared only the relay's store id, which a rollback preserves.

**Fix.** A device compares digests of its confirmed files with the relay's inventory on each connection. Cost: five small messages
per connection for a user with public files, and one range scan on the relay.

**Test.** `relay_gets_a_file_again_after_a_rollback_or_an_eviction_that_its_author_missed` in
`crates/shardfeed-node/tests/node/groups/file_losses.rs`.
