# An old unblock reverted a new block

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A block or follow on a device that had not synced was replaced by an older unblock or unfollow.

**Cause.** The version of a setting was a counter from 0, so the longer history won.

**Fix.** A version is the number of decisions on late changes, then a timestamp that exceeds every known one. Counters of earlier releases decode to
the same order. A plain timestamp would let a thief's later change outrank a decision. A device whose own later change loses only to a decision that
it did not know repeats the change. Of two concurrent changes, the later wall clock wins.

**Test.** `later_change_wins_over_a_longer_history` in `crates/shardfeed-node/tests/node/identity/setting_order.rs`.
