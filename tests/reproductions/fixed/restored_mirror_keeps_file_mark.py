"""Steps: a relay with mirror_policy "manual" is backed up, joins a group as its mirror, and confirms a member's photo.
It is then restored from the backup, so the group is `invited` again. Both members stay online for 65 s, and the author
then goes offline. With --control, the relay restarts without the restore.

Expected: stored_elsewhere clears when the holder is restored (DUR6), or the other member keeps the photo (FIL2).
Got: the message is marked although only its author holds the photo, and the other member is never asked to keep it.
Cause: by reading, handle_lost_group in crates/shardfeed-node/src/app/mirrors/audit/mod.rs resets the receipts of
entries but keeps Keeper::Mirror. Only an inventory removes that, and a mirror that has not joined sends none.
"""

import os
import sys
import time

from driver import SCRATCH, Node, create_group, report_failures, wait_until

mirror = Node("mirror", flags=["--relay", "--mirror-policy", "manual"])
mirror.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
admin, author = Node("admin", mirror), Node("author", mirror)
group_id = create_group(admin, author)
admin.call("PUT", f"/v1/groups/{group_id}/mirrors", {"mirror_ids": [mirror.user_id]})
wait_until(lambda: mirror.get_group_state(group_id) == "invited", "the request reaches the mirror")
mirror.call("POST", "/v1/groups/join", {"group_id": group_id})
wait_until(lambda: author.get_mirror_state(group_id) == "active", "the mirror is active")
photo = b"data" + os.urandom(200_000)
_, blob_id = author.publish_file(photo, group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the photo"
)
time.sleep(5)
mirror.stop()
if "--control" not in sys.argv:
    mirror.directory = SCRATCH / "backup"
mirror.start()
time.sleep(65)
print("mirror_state:", author.get_mirror_state(group_id))
is_marked = author.count_stored_elsewhere(group_id=group_id) == 1
author.stop()
is_available = admin.download_file(blob_id, author) == photo
print(f"stored_elsewhere: {is_marked}; available without the author: {is_available}")
report_failures(
    "photos marked stored_elsewhere that no other node holds, of 1",
    int(is_marked and not is_available),
)
