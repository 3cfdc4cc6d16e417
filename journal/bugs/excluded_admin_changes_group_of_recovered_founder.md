# An excluded admin changed the group of a recovered founder

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** The founder recovered and joined through an admin that it had excluded. That admin's later renaming and hiding took effect.

**Cause.** A regression of db6e077. The repeated exclusion had cut-offs that covered all of the excluded admin's operations.

**Fix.** That rule is undone, which reopens [recovered_admin_never_joins](recovered_admin_never_joins.md). A group that waits loses nothing.

**Test.** `recovered_founder_applies_no_renaming_by_an_admin_that_it_had_excluded` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
