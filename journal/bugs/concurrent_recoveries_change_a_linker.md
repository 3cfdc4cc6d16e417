# Concurrent recoveries hide who linked a device

**Status:** fixed.

**Found by** the simulation: `--seed 291 --faults partition,crash,restore,roster-change,roster-change,device-change,device-change`.

**Symptom.** After four recoveries within seconds, the primary lists a device as linked by another recovered one. Revoking the real linker and the retirer leaves it retired instead of revoked.

**Cause.** Traced by printing each root entry that a node wrote, with its losing branch. Node 2 linked node 3, and node 4 then recovered. Node 9 recovered on the new chain of node 7, which listed none of them.
At 27.5 s it adopted nodes 2, 3 and 4 from certificates that node 4 had signed. It stored no losing branch, so `adopt_device` named node 4 as their linker, and nothing corrected that when node 2's branch arrived.
The first guess, that a later losing branch had replaced the needed one, was wrong. Concurrency is not needed either: a second recovery that reaches only a follower has the same input.

**Fix.** The root records that a linker is unknown, with a second `AdoptDevice` entry whose linker is zero. The revocation of any device that may be the linker then suspends a live device and revokes a retired one.
If a losing branch shows the link later, the adopter names the linker. No encoding changes.

| Option | Result |
|---|---|
| Keep every losing branch, or only correct the linker later | Not sufficient. In a node test, a relay with the old chain did not send it to the primary of the new one. |
| Put the linker into the device's record | Not built: it changes the hashes of signed tables. |
| Suspend every device that is adopted without its link | Not built: each such recovery would stop all devices. |
| Mark the linker as unknown (chosen) | After such a recovery, revoking an unrelated device also suspends these devices until the user confirms them, and revokes those that an earlier branch retired. `linked_by` shows the certificate's signer meanwhile. |

The first version left two gaps, both guesses that a device was honest:

| Gap | Fix | Cost |
|---|---|---|
| A revocation that preceded the adoption counted only for a former primary. | It counts for any device. | A user who has ever revoked a device confirms the adopted ones once. |
| A linker that 0.4.0 had guessed stayed. | An adoption's linker is unknown unless it is the first primary, or a second entry names it. A migration would have covered only an adopter that is still the primary. | The upgrade can suspend such a device. |

**Tests.** `device_keeps_its_linker_after_concurrent_recoveries` in `crates/shardfeed-lab/tests/lab/simulation.rs`; `device_with_an_unknown_linker_is_suspended_with_its_real_linker` and
`losing_branch_resolves_an_unknown_linker` in `crates/shardfeed-node/tests/node/identity/replaced_primaries.rs`.
For the gaps, `device_with_an_unknown_linker_is_suspended_after_an_earlier_revocation` and `linker_that_an_earlier_release_guessed_counts_as_unknown`.
