# An answered request to join reappeared

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** A user who had opened a link twice was listed again after its admission and exclusion.

**Cause.** One nonce per user was kept, so the other looked new.

**Fix.** Every nonce is kept and closed, and a request is answered once its user has joined.

**Test.** `repeated_request_is_not_listed_after_its_answer` in `crates/shardfeed-node/tests/node/groups/join_requests.rs`.
