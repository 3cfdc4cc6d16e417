# A stale deletion erases a chat that was resumed offline

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes at de7e68a, by a model that wrote none of the code.

**Symptom:** the partner leaves a direct chat. The user's phone, offline, resumes it and writes a message. The laptop, which still
lists the chat as ended, deletes it. The phone then connects. With --control the laptop deletes nothing. With --stale-tablet the
phone is online, and the laptop deletes while it is connected only to an equally stale tablet. Result: all of the user's devices
leave the resumed chat and erase the message and its file; only the partner keeps them. 3 of 3 runs, and 2 of 2 with
--stale-tablet. fc745e9 fails too: the fix of stale_deletion_leaves_resumed_chat is incomplete.

**Cause:** The deleting device decided alone, after one sync, whether the chat had been resumed. It then shared an unconditional departure.

**Fix:** A deletion is a setting per device that names the operations which it covers. Each device compares it with the held and announced
operations, and either erases its copy and repeats the setting, or keeps the chat, which makes the others join again. The departure is
shared and appended only once every live device has repeated the setting.

Cost: a new variant of the settings, `ChatDeletion`, whose entries a build without it skips. A mirror keeps the deleted chat until the user's
last live device has been online or is removed.

**Test:** `deletion_yields_to_a_resumption_on_an_offline_device` and `each_device_erases_at_once_and_the_mirror_after_the_last_one` in
`crates/shardfeed-node/tests/node/groups/chat_deletions.rs`; `tests/reproductions/fixed/stale_deletion_erases_resumed_messages.py`.
