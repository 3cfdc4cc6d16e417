# A lost cut-off entry hid a whole log

**Found by** an independent check of devices, recovery and forks at fc745e9, by a model that wrote none of the code.

**Symptom.** A revocation reached the relay, but the entry that its cut-off names was lost with the primary. A recovered device and new followers hid
the whole log, and nothing was listed as late.

**Cause.** Entries before an absent cut-off entry counted as valid but were not shown, and an extension was only looked up beyond the cut-off.

**Fix.** The late list starts after the greatest cut-off whose entry is stored (`compute_proven_length`), for settings too. Keeping an entry writes an
extension, which can precede the cut-off. Showing the entries unasked would admit those that a thief signs on another branch. During a slow sync,
entries are listed until the named one arrives.

**Test.** `entries_before_a_lost_cutoff_entry_can_be_kept` in `crates/shardfeed-node/tests/node/identity/unproven_cutoffs.rs`.
