# A rebuild dropped blocks and admissions

**Found by** an independent check of the operator's tools at fc745e9, by a model that wrote none of the code.

**Symptom.** After damage to `authors`, a phone showed a blocked user's messages, and a relay refused the users that it had admitted.

**Cause.** Both lists were only flags in that table, and a read error became an empty list.

**Fix.** Store version 4 also keeps them as checksummed values, which `store.keys` covers. The full check compares the two.

**Test.** `user_lists_survive_damage_to_their_table` in `crates/shardfeed-cli/tests/process/rebuilds.rs`.
