"""Steps: a mirror with a database of 100 MB is backed up while a member sends 100 small photos. It is restored from
that backup, and the member refills it. The member then deletes all 100 messages. With --control, the backup is taken
after the last photo.

Expected: a file is deleted once no held entry names it (FIL3, OPS6).
Got: the photos that arrived during the backup stay on the mirror.
Cause: by reading, the backup copies the files after its snapshot of the database, so those files have no reference.
build_inventory in crates/shardfeed-node/src/app/groups/mirrors/audit.rs reports them as present, so no member offers
them again, and a mirror cannot scan for references.
"""

import os
import sys
import threading
import time

from driver import (
    SCRATCH,
    Node,
    create_group,
    make_text,
    poll_until,
    report_failures,
    set_mirror,
    wait_until,
)

entry_ids = []


def send_photos() -> None:
    for _ in range(100):
        entry_ids.append(member.publish_file(b"data" + os.urandom(5_000), group_id)[0])
        time.sleep(0.02)


def count_mirror_files() -> int:
    return len(list(mirror.directory.glob("blobs/replicas/*")))


mirror = Node("mirror", flags=["--relay"])
member = Node("member", mirror)
group_id = create_group(member)
set_mirror(member, group_id, mirror)
for _ in range(10):
    entries = [{"purpose": "posts", "content": {"text": make_text(10_000)}} for _ in range(1000)]
    member.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: mirror.get_status()["entry_count"] >= 10_000, "the mirror stores 10,000 posts")
sender = threading.Thread(target=send_photos)
sender.start()
sender.join(None if "--control" in sys.argv else 1)
if "--control" in sys.argv:
    wait_until(
        lambda: member.count_stored_elsewhere(group_id=group_id) == 100,
        "the mirror confirms 100 photos",
    )
mirror.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / "backup")})
sender.join()
wait_until(
    lambda: member.count_stored_elsewhere(group_id=group_id) == 100,
    "the mirror confirms 100 photos",
)
mirror.stop()
mirror.directory = SCRATCH / "backup"
mirror.start()
wait_until(lambda: count_mirror_files() == 100, "member refills the mirror")
time.sleep(10)
for entry_id in entry_ids:
    member.call("DELETE", f"/v1/entries/{entry_id}")
poll_until(lambda: count_mirror_files() == 0, 60)
report_failures("files of deleted messages on the mirror, of 100", count_mirror_files())
