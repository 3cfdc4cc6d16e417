# A readmitted mirror serves an excluded admin

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to storage and mirrors at efa325f, by a model that wrote none of the code.

**Symptom:** after its void addition, a mirror joined again on a stale member's roster, and gave the excluded admin a later message.

**Cause:** a regression of a40d922, which took any further removal or demotion of an inviter for proof of a current roster, also one that the excluded admin signed.

**Fix:** that change is undone, which reopens [mirror_refuses_request_after_void_addition](mirror_refuses_request_after_void_addition.md).

**Test:** `tests/reproductions/fixed/readmitted_mirror_serves_excluded_admin.py`.
