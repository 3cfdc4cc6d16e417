# A clock that is ahead drops a message in a restarted direct chat

**Status:** fixed.

**Found by:** an independent check of the fixes to groups and devices at d3eb3b1, by a model that wrote none of the code.

**Symptom:** a user whose clock is 60 s ahead leaves and restarts a direct chat, while the offline partner writes in the first group. That message stays on the partner's device only.

**Cause:** `has_undelivered_write` ordered the message, the departure and the restart by two devices' clocks. With right clocks, a departure that was
appended late had the same effect, which an independent check at 7a91121 reported as `offline_restart_of_direct_chat_drops_message`.

**Fix:** a device that leaves a direct chat writes into its membership log how much of the partner's logs it holds, and which of the chat's groups have
ended. A later message is undelivered, and any other group is a restart. Clocks decide only for a departure by an earlier build.

**Cost and limits:** one entry per departure. A message that was written before the departure and had not arrived is now delivered too, and the earlier history with it.

**Test:** `restarted_chat_delivers_a_message_that_the_leaver_lacked_whatever_the_clocks`, and the script of this name in `tests/reproductions/fixed`.
