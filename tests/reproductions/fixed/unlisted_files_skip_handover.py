"""Steps: a member sends a photo while offline, and stops. At its next start, opening the directory blobs/own fails with EIO; strace
injects the error during that start only. The member connects and leaves the group, and later restarts. With --control strace
injects nothing.

Expected (DUR8, DUR3): the start fails, or the member keeps the photo until the admin has it.
Got: the member starts and leaves, and after the restart no node holds the photo. 3 of 3 runs.
Cause: BlobStore::load_index in crates/shardfeed-store/src/blobs/mod.rs logs a failed listing and treats the area as empty until
the next start. By reading, the handover omits files that the index lacks, and the next start deletes all files of the group.
"""

import os
import sys
import time

from driver import (
    SCRATCH,
    Node,
    create_group,
    disable_compression,
    get_binary,
    poll_until,
    report_figure,
    wait_until,
)

disable_compression()

admin = Node("admin")
member = Node("member", admin)
group_id = create_group(admin, member)
time.sleep(3)
member.stop()
member.start()
content = os.urandom(100_000)
member.publish_file(content, group_id)
member.stop()

injection = "" if "--control" in sys.argv else "-e inject=openat:error=EIO:when=1"
wrapper_path = SCRATCH / "wrapper"
wrapper_path.write_text(
    f'#!/bin/sh\nexec strace -D -f -qq -o /dev/null -P {member.directory}/blobs/own {injection} {member.binary} "$@"\n'
)
wrapper_path.chmod(0o700)
member.binary = str(wrapper_path)
try:
    member.start(admin)
except SystemExit:
    report_figure("the start failed", True, True)
member.call("POST", f"/v1/groups/{group_id}/leave-and-delete", {})
wait_until(
    lambda: member.user_id not in admin.list_member_ids(group_id), "the admin has the departure"
)
time.sleep(10)
member.stop()
member.binary = get_binary("shardfeed")
member.start(admin)
time.sleep(10)
is_kept = poll_until(
    lambda: any(node.has_bytes_on_disk(content[:64]) for node in (admin, member)), 5
)
report_figure("a node holds the photo", is_kept, is_kept)
