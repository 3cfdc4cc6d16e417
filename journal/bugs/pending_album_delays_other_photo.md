# Files without a keeper delayed a photo in another chat

**Found by:** an independent check of the file and quota fixes at 5997283, by a model that wrote none of the code.

**Symptom:** A member who was online for 90 s did not get a photo while 80 photos for an offline member were pending.

**Cause:** All tasks shared one order by failures and one retry delay, which grew with their number.

**Fix:** The uploads and the fetches of each topic form a queue. The queue with the fewest active attempts goes first, and a
task's delay depends on the length of its own queue or on the number of queues. Cost: more idle retries with several long queues.

**Test:** `files_without_a_keeper_delay_no_retry_in_another_topic` in `crates/shardfeed-node/tests/node/groups/file_uploads.rs`.
