# Messages below the screen were marked as read

**Found by:** an independent check of the app's screens at fc745e9, by a model that wrote none of the code.

**Symptom:** After many joins, unseen messages counted as read.

**Cause:** Event lines got their text after the measurement, and counted as part of the next message.

**Fix:** Messages are shown together with the finished lines, and only the message itself counts as visible.

**Test:** "messages that event lines push off the screen stay unread" in `crates/shardfeed-cli/web/tests/screens.spec.js`.
