# Counts of likes and replies were wrong

**Found by:** an independent check of the clients at fc745e9, by a model that wrote none of the code.

**Symptom:** One user's 999 likes made `like_count` 1 instead of 3, and a hidden reply was counted.

**Cause:** The limit applied before duplicates were removed, and counts ignored moderation.

**Fix:** Counts page through the relations, skip the rest of a log after one like, and omit moderated entries. Each reaction in a group costs one more read.

**Test:** `repeated_likes_do_not_displace_those_of_other_users` and `messages_that_were_hidden_during_indexing_are_found_and_counted_once_shown`.
