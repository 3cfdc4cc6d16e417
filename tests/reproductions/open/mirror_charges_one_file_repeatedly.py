"""Steps: a mirror has a quota of 8 MiB. A member sends a photo of 200 kB, and leaves with the mirror's receipt. The
admin sends one file of 1 MiB in 9 messages; the mirror stores it once. With --control, only the first message has the
file.

Expected: the mirror evicts only over quota (MIR6), and `mirror hosted` shows the size of what it holds (MIR9).
Got: with 1.3 MB of files on disk it evicts the only copy of the photo, and reports about 7.4 MB.
Cause: by reading, charge_sealed_copy in crates/shardfeed-node/src/app/attachments/mirrored.rs charges the whole size to
every reference of one sealed copy, and evict_oldest_files in crates/shardfeed-node/src/app/groups/mirrors/quota.rs acts
on that sum.
"""

import os
import sys
import time

from driver import Node, create_group, report_failures, set_mirror, wait_until

mirror = Node("mirror", flags=["--relay", "--mirror-quota-mib", "8"])
admin, member = Node("admin", mirror), Node("member", mirror)
group_id = create_group(admin, member)
set_mirror(admin, group_id, mirror)
photo, repeated_file = b"data" + os.urandom(200_000), b"data" + os.urandom(1 << 20)
_, blob_id = member.publish_file(photo, group_id)
wait_until(
    lambda: member.count_stored_elsewhere(group_id=group_id) == 1, "the mirror confirms the photo"
)
admin.stop()
member.call("POST", f"/v1/groups/{group_id}/leave", {})
wait_until(
    lambda: not any(member.directory.glob("blobs/*/*")),
    "member deletes its files after the handover",
)
admin.start(mirror)
wait_until(lambda: member.user_id not in admin.list_member_ids(group_id), "the departure arrives")
for index in range(9):
    if index == 0 or "--control" not in sys.argv:
        admin.publish_file(repeated_file, group_id)
    else:
        admin.publish("text", group_id=group_id)
    time.sleep(1)
time.sleep(5)
disk_bytes = sum(path.stat().st_size for path in mirror.directory.glob("blobs/*/*"))
size_bytes = mirror.call("GET", "/v1/mirrors/hosted")["totals"]["size_bytes"]
print(f"bytes of files on the mirror's disk: {disk_bytes}; reported size_bytes: {size_bytes}")
report_failures(
    "photos evicted below the quota, of 1", int(admin.download_file(blob_id, member) != photo)
)
