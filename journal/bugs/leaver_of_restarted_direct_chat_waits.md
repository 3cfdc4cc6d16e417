# A device that started and left a direct chat twice does not finish its handover

**Status:** one cause is fixed. The finder's replay was not available. A test that follows the symptom below passes with eight seeds.

**Found by** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code. It reports that 5727263 passes.

**Symptom.** An offline phone starts a direct chat with a mirror and leaves it. The user recovers on a third device. The phone starts the chat again while it reaches only the partner, connects to the
relay, and leaves once more after the recovered device has gone offline. When all connect and the partner accepts, the phone stays at `waiting_for: delivery`. No message was missing in these runs.

**Cause:** leaving withdrew the device's invitations. If none had left the device, the partner never heard of the group, and nobody could take its
messages. A chat that was started, written to and left offline thus never reached the partner.

**Fix:** a leaver keeps offering its invitations until its handover ends.

**Test:** `phone_that_starts_and_leaves_a_chat_twice_around_a_recovery_ends_its_handover`, `messages_of_a_chat_that_its_founder_left_reach_the_invited_partner` and `device_that_leaves_and_restarts_a_chat_offline_delivers_both_groups`.
