# A returning admin misjudged requests to join

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** It omitted a valid request, and listed one through a reset link.

**Cause.** A request was judged once, by the roster at its arrival.

**Fix.** A request states its admission and is stored with its link, and each review judges it again. Nothing shows whether a request preceded a reset, so a reset, or the end of the issuer's right to invite, also refuses the open requests through that link.

**Test.** `admin_that_gets_a_request_before_the_roster_lists_it_only_if_it_is_open` in `crates/shardfeed-node/tests/node/groups/join_requests.rs`.
