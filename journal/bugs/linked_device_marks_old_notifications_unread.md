# A new device listed old notifications as unread

**Status:** fixed.

**Found by:** an independent check of the clients at 7a91121, by a model that wrote none of the code.

**Symptom:** After 230 likes by one friend, all read, a newly linked laptop listed 200 unread notifications.

**Cause:** The laptop indexes every reaction. One whose record the phone had evicted was new to it, and evicted an imported record whose
reaction came next, and so on through the whole list.

**Fix:** A device keeps an 8-byte key of each read notification that it evicts, and does not list it again. It shares the keys of the
reactions without a record when it links a device, and with the next read mark after it evicted an unread one. That scans the reactions
to all of the user's posts.

**Test:** `new_device_lists_no_evicted_notification_as_unread` in `crates/shardfeed-node/tests/node/social/notifications.rs`.
