# A revoked device's message waited for a first sync that never came

**Status:** fixed, except on a primary that has replaced another.

**Found by:** the simulation, in seed 73000861.

**Symptom:** The primary was admitted to a group, and the only other member lost its disk before their first sync. The message of a device that the primary then revoked was neither shown nor listed.

**Cause:** Such a message is stored only beyond cut-offs, and the primary named those only after its first sync, or as the group's only party.

**Fix:** When the revoked device hands over, and the first sync has had its 30 s, the user's first primary names the cut-offs. They are as stale as those of any primary that was offline.

A recovered primary holds none of what the user ever wrote, and cannot tell a member that is offline from one that is gone. Cut-offs at zero would mark that whole history as late
for every member, [as they once did](restarted_direct_chat_marks_history_late.md), and a thief could cause that by connecting during a slow first sync. It therefore keeps waiting:
its chat shows `waiting_for: history`, and the revoked device keeps its copy and shows `waiting_for: delivery`.

**Tests:** `primary_lists_the_message_of_its_revoked_device_although_no_first_sync_comes` and
`recovered_primary_awaits_the_history_before_it_lists_the_message_of_its_revoked_device` in `crates/shardfeed-node/tests/node/groups/handover/removed_devices.rs`.
