# A lifting readmitted an excluded user

**Found by** an independent check of groups and direct chats at fc745e9, by a model that wrote none of the code.

**Symptom.** A suspended user was invited again and excluded. A later lifting restored its first admission.

**Cause.** An exclusion ended only the present admission.

**Fix.** It also repeats other devices' exclusions of earlier admissions, and a departure also ends suspended ones. A rule of the roster that ends all earlier admissions was rejected: it would cut none of their logs, and would change stored rosters.

**Test.** `lifting_readmits_no_user_that_was_invited_again_and_excluded` in `crates/shardfeed-node/tests/node/groups/lost_parties.rs`.
