# An open chat marked an unseen burst as read

**Found by:** an independent check of the browser device and the clients at 5727263, by a model that wrote none of the code.

**Symptom:** A backlog that arrived within 1.5 s of a read mark was marked read without being on the screen.

**Cause:** Only the first unread message had to be passed, and that could be one whose mark was deferred.

**Fix:** A mark ends before the first later message that was not passed.

**Test:** `tests/reproductions/fixed/open_chat_marks_unseen_burst_read.mjs`.
