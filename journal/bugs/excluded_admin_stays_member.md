# A demoted admin refused its exclusion

**Found by** an independent check of the known issues at fc745e9, by a model that wrote none of the code.

**Symptom.** Its device stayed a member in its own view.

**Cause.** Its own void exclusion of the signer counted as overruling the notice.

**Fix.** It does not count if the notice proves the demotion.

**Test.** `demoted_admin_accepts_its_exclusion_by_an_admin_that_it_excluded` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
