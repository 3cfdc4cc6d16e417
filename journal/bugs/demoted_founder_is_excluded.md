# A demoted founder could be excluded

**Found by** an independent check of earlier leads at fc745e9, by a model that wrote none of the code.

**Symptom.** The call succeeded.

**Cause.** Only seniority protected the founder.

**Fix.** The command, the roster and the notice refuse it for the founder's first admission. An exclusion that an earlier release stored stays valid.

**Test.** `demoted_founder_is_excluded_only_by_operations_of_version_1` in `crates/shardfeed-core/src/group/tests/upgrade.rs`.
