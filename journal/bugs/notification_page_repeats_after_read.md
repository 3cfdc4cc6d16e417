# Notification pages repeated after marking as read

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** The second page repeated the first.

**Cause:** The cursor held `is_unread`, which had changed.

**Fix:** The cursor is resolved to the present key of its record.

**Test:** `pages_list_each_notification_once_although_they_are_marked_as_read_meanwhile`.
