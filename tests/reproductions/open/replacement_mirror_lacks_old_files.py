"""Steps: a member sends a 4 MB file, the mirror confirms it, and the member goes offline. The admin sends 5 small
photos, and then replaces the mirror (POST /v1/mirrors/replace). The old mirror's line carries 2 Mbit/s, so its handover
to the admin takes about 16 s. The admin stays online for 60 s after the old mirror has deleted the group. A third
member then comes online alone. With --control, the admin opened the file before the replacement.

Expected: the new mirror gets the file from the admin and serves it (MIR1, MIR9, FIL2), and is not `active` while it
lacks a file that the admin's device has (MIR5).
Got: the file stays on the admin's device only. The new mirror is `active`, and the third member gets 404.
Cause: by reading, SealedFile::persist_copy in crates/shardfeed-node/src/app/groups/handover/files.rs neither queues the
received file for the group's mirrors nor resets their audit records. The only full audit ran before the handover ended,
and later ones (start_audit in crates/shardfeed-node/src/app/groups/mirrors/audit.rs) sample the 4 newest files.
"""

import os
import sys
import time

from driver import (
    Node,
    ShapedProxy,
    create_group,
    poll_until,
    report_failures,
    require,
    set_mirror,
    wait_until,
)

is_control = "--control" in sys.argv
new_mirror = Node("new_mirror", flags=["--relay"])
old_mirror = Node(
    "old_mirror", ShapedProxy(new_mirror, rate_kbit_s=2000, round_trip_s=0.04), flags=["--relay"]
)
admin, author, reader = (
    Node("admin", new_mirror),
    Node("author", old_mirror),
    Node("reader", new_mirror),
)
group_id = create_group(admin, author, reader)
set_mirror(admin, group_id, old_mirror)
reader.stop()
content = b"data" + os.urandom(4_000_000)
_, blob_id = author.publish_file(content, group_id)
wait_until(
    lambda: author.count_stored_elsewhere(group_id=group_id) == 1, "old_mirror confirms the file"
)
wait_until(lambda: admin.list_timeline(group_id=group_id), "the message arrives")
author.stop()
for _ in range(5):
    admin.publish_file(b"data" + os.urandom(20_000), group_id)
wait_until(
    lambda: admin.count_stored_elsewhere(group_id=group_id) == 5, "old_mirror confirms 5 photos"
)
if is_control:
    require(admin.download_file(blob_id, author) == content, "admin cannot download the file")

admin.call(
    "POST",
    "/v1/mirrors/replace",
    {"old_user_id": old_mirror.user_id, "new_user_id": new_mirror.user_id},
)
wait_until(lambda: old_mirror.get_group_state(group_id) is None, "old_mirror deletes the group", 80)
poll_until(lambda: len(list(new_mirror.directory.glob("blobs/replicas/*"))) == 6, 55)
admin.get_mirror_state(group_id)
time.sleep(5)
print("admin has the file:", admin.has_bytes_on_disk(content[:1000]))
print("mirror_state:", admin.get_mirror_state(group_id))
admin.stop()
reader.start(new_mirror)
wait_until(lambda: len(reader.list_timeline(group_id=group_id)) == 6, "reader gets 6 messages")
is_served = poll_until(lambda: reader.download_file(blob_id, author) == content, 10)
report_failures("files that the new mirror does not serve, of 1", int(not is_served))
