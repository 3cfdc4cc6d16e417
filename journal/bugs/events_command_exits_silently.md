# `shardfeed events` ended silently

**Status:** fixed.

**Found by:** an independent check of the clients at 0fe6f77, by a model that wrote none of the code.

**Symptom:** When the node stopped, the command exited with status 0 and no message.

**Cause:** The end of the stream counted as a success.

**Fix:** The command names the cause and exits with status 1.

**Test:** `tests/reproductions/fixed/events_command_exits_silently.py`.
