# A copy's unsent message was hidden after its original left

**Status:** fixed.

**Found by** an independent check of the fixes for devices at b5a60e6, by a model that wrote none of the code.

**Symptom.** A copy that ran beside its original posted offline, and the original left. The copy handed the message over and deleted it, and no member showed it.

**Cause.** A regression of eb8bc51, which cut off a log of the leaving device that the departure did not name.

**Fix.** That change is undone, which reopens a part of [removed_party_keeps_authority](removed_party_keeps_authority.md).

**Test.** `unsent_message_of_a_copy_is_shown_after_its_original_leaves` in `crates/shardfeed-node/tests/node/groups/stale_departures.rs`.
