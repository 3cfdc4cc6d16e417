# A restored primary lacked a root entry that no peer held

**Status:** fixed.

**Found by** the simulation, seed 356.

**Symptom.** A recovered device revoked the former primary, which suspended a second device, and was then restored from a backup. It listed the second device as live,
and could not confirm it. That device stayed unlinked, and its posts stayed late.

**Cause.** The revocation and the suspension are two root entries. The only relay that held both was restored too. Followers keep the head and each device's record,
so the first entry existed nowhere, and the primary could neither extend its chain to the head nor append.

**Fix.** The primary signs the missing entries again. It derives the operations from the records, tries their orders with at most 256 signatures, and stores them only if the
later entry's hashes verify the result. Signatures are deterministic, so they equal the lost ones.

| Option | Result |
|---|---|
| Append to the stored chain after a timeout | Not built: it forks the root, also if a relay that holds the entries is only offline. |
| Certify each device against the entry that changed it | Not built: it misses a device that two entries changed, such as one that was linked and retired. |
| Sign them again (chosen) | It cannot rebuild an adoption, a settlement, or a status that a later entry replaced. The user then claims the primary role with the phrase, as the error says. |

**Tests.** `restored_primary_signs_again_the_root_entries_that_no_peer_holds` in `crates/shardfeed-node/tests/node/identity/restored_links.rs`, and the two scripts
`restored_primary_lacks_a_root_entry*.ron`. The failure depends on timing: of 120 copies of the first script with random delays, 2 failed without the fix and none with it. The second script is one of those.
