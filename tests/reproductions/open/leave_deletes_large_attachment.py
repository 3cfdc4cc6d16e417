"""Steps: a member sends a file of 9 MiB to a group and leaves it. The admin is online throughout, and opens the file
after the handover. --control sends a file of 7 MiB.

Expected: the admin can download the file, because a leaver hands over its files before it deletes them (DUR8, DUR3).
Got: the leaver deletes the only copy. The admin lists the message, and the download fails.
Cause: by reading, list_handover_files in crates/shardfeed-node/src/app/groups/handover/files.rs omits files above
MAX_REPLICA_BYTES, and the handover still completes.
"""

import os
import sys
import time

from driver import Node, create_group, poll_until, report_failures, wait_until

relay = Node("relay", flags=["--relay"])
admin, leaver = Node("admin", relay), Node("leaver", relay)
group_id = create_group(admin, leaver)
content = os.urandom((7 if "--control" in sys.argv else 9) << 20)
_, blob_id = leaver.publish_file(content, group_id)
wait_until(lambda: "photo" in admin.get_texts(), "the message arrives")
leaver.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(lambda: leaver.user_id not in admin.list_member_ids(group_id), "the departure arrives")
poll_until(lambda: leaver.call("GET", f"/v1/groups/{group_id}")["waiting_for"] is None, 60)
time.sleep(10)
is_available = poll_until(lambda: admin.download_file(blob_id, leaver) == content, 20)
print(
    "nodes that store the file:",
    [node.name for node in (admin, leaver, relay) if node.has_bytes_on_disk(content[:64])],
)
report_failures("lost files, of 1", int(not is_available))
