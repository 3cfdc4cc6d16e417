"""Steps: the admin and then a member send 3 photos of 1 MiB each. The admin then adds a mirror with a quota of 8 MiB,
which gets all 6, and sends 4 more. Both go offline, and a third member downloads the 10 photos. With --control, the
mirror is added before the first photo.

Expected: over quota, a mirror evicts the oldest attachments (MIR6).
Got: it keeps photos 1 to 3 and evicts photos 4 to 6.
Cause: by reading, list_kept_files in crates/shardfeed-node/src/app/groups/mirrors/quota.rs orders files by the arrival
position of their entries. A mirror that joins late, or is refilled, pulls the most recently written log first.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from driver import Node, create_group, report_failures, set_mirror, wait_until

is_control = "--control" in sys.argv
blob_ids = []


def send_photos(sender: Node, count: int) -> None:
    for _ in range(count):
        blob_ids.append(sender.publish_file(b"data" + os.urandom(1 << 20), group_id)[1])
        time.sleep(1)


mirror = Node("mirror", flags=["--relay", "--mirror-quota-mib", "8"])
admin, member, reader = Node("admin", mirror), Node("member", mirror), Node("reader", mirror)
group_id = create_group(admin, member, reader)
reader.stop()
if is_control:
    set_mirror(admin, group_id, mirror)
send_photos(admin, 3)
send_photos(member, 3)
if not is_control:
    set_mirror(admin, group_id, mirror)
wait_until(
    lambda: len(list(mirror.directory.glob("blobs/replicas/*"))) == 6, "the mirror keeps 6 photos"
)
send_photos(admin, 4)
time.sleep(10)
admin.stop()
member.stop()
reader.start(mirror)
wait_until(lambda: len(reader.list_timeline(group_id=group_id)) == 10, "reader gets 10 messages")
with ThreadPoolExecutor(10) as executor:
    are_kept = list(
        executor.map(lambda blob_id: reader.download_file(blob_id, admin) is not None, blob_ids)
    )
print("kept, oldest first:", are_kept)
failure_count = sum(not is_kept and any(are_kept[:index]) for index, is_kept in enumerate(are_kept))
report_failures("photos evicted before an older one, of 10", failure_count)
