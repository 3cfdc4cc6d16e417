# A long chain of appointments hid an exclusion

**Found by** an independent check of the core and the clients at fc745e9, by a model that wrote none of the code.

**Symptom.** After ten successive appointments, the excluded device stayed a member in its own view.

**Cause.** A notice held eight appointments, which reached no admin that the device knew.

**Fix.** It holds 64, and a senior admin signs a truncated notice anew.

**Test.** `exclusion_after_many_successive_admins_convinces_its_target` in `crates/shardfeed-node/tests/node/groups/disputed_exclusions.rs`.
