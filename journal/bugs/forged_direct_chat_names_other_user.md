# A stranger's invitation named another user

**Found by** an independent check of hostile peers at fc745e9, by a model that wrote none of the code.

**Symptom.** It was listed as a direct chat with a user who had signed nothing.

**Cause.** Any signer was accepted, and the view read the partner from the descriptor.

**Fix.** Only the two users of a conversation can sign an invitation to it. A stored forgery is listed without a partner.

**Test.** `direct_conversation_of_two_other_users_is_not_listed` in `crates/shardfeed-node/src/app/groups/unconfirmed_admissions/tests.rs`.
