# Labels and badges stayed stale after missed events

**Status:** fixed.

**Found by:** a browser test with [delayed requests](browser_tests_have_races.md), in which a new profile photo never appeared.

**Symptom:** A photo, nickname, remark or badge that changed before the event stream opened, or while the page lagged behind it, kept its old value until another event of its kind.

**Cause:** Their cache was cleared by specific events and by the end of the stream, but not by `reset`, which stands for all missed events.

**Fix:** `reset` clears it. A picture that waits for its holder also retries then.

**Test:** `messages-labels.spec.js`: "a remark that changed before the event stream opened is shown".
