# A restart beside a third device expels a member

**Status:** fixed.

**Found by:** an independent check of the second batch of fixes to groups at c458fb5, by a model that wrote none of the code.

**Symptom:** the primary revoked the phone that had founded a group, and restarted it with an empty roster. The friend whom the phone had added, as a live tablet knew, could no longer post.

**Cause:** a regression of 1826bf9, which allowed the restart while another device was live.

**Fix:** that change is undone, except for [direct chats](revoked_phone_strands_direct_chat.md).

**Test:** `tests/reproductions/fixed/restart_beside_third_device_expels_member.py`.
