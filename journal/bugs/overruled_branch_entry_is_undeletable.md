# An entry on an overruled branch could not be deleted

**Status:** fixed on the user's devices that hold the branch. Overruled branches do not replicate, so another device answers 404.

**Found by** an independent check of the fixes to forks, by a model that wrote none of the code.

**Symptom.** `branches` listed an entry that contradicts the cut-off of a revoked device, and deleting it failed with 404.

**Cause.** The search for the entry, and the erasure on every holder, skipped overruled branches.

**Fix.** Both cover them.

**Test.** `entry_on_an_overruled_branch_can_be_deleted` in `crates/shardfeed-node/tests/node/identity/forked_cutoffs.rs`.

## Why a cut-off extends the shown prefix

Two promises conflict: a fork shows only the common prefix, and a revocation withdraws nothing within its cut-off because a revoked device has no effect
without the user's decision. Let a device write `a, b, c`, which every subscriber shows and the cut-off covers. After the revocation its thief signs `x` in place of `b`. The
common prefix is `a`. Showing only that lets the revoked device withdraw `b` and `c`, and by forking at sequence 1 its whole history. Showing `a, b, c` shows more than
the common prefix. Refusing the proof would leave a fork unflagged. No node can do all three, and without a clock none can tell whether `x` was signed before the revocation.

The product shows `a, b, c` and flags the fork. That is still a gapless prefix of one signed chain, nothing is merged, and the choice is the user's own: the
primary signed the hash of `c`. `cutoff_selects_its_branch_in_any_order_of_arrival` tests it.
