"""Steps: a relay of release 0.1.0 mirrors a group, and is then upgraded. --control runs the current release throughout.

Expected: no file in the upgraded mirror's data directory contains the group's name (MIR2).
Got: the database in upgrade-backup-1 contains it in plain text.
Cause: by reading, write_backup in crates/shardfeed-store/src/backup/upgrade.rs copies the database before the
descriptors are reduced to the mirror's form.
"""

import os
import sys
import time

from driver import Node, report_failures, set_mirror, wait_until

GROUP_NAME = "confidential group name"
binary = None if "--control" in sys.argv else os.environ["SHARDFEED_BINARY_0_1_0"]
mirror = Node("mirror", flags=["--relay"], binary=binary)
admin = Node("admin", mirror, binary=binary)
group_id = admin.call("POST", "/v1/groups", {"name": GROUP_NAME})["group_id"]
if binary:
    invite = admin.call("POST", f"/v1/groups/{group_id}/mirrors", {"user_id": mirror.user_id})
    mirror.call("POST", "/v1/groups/join", {"invite_code": invite["invite_code"]})
    wait_until(lambda: mirror.get_group_state(group_id) == "member", "the mirror joins")
else:
    set_mirror(admin, group_id, mirror)
for node, peers in ((mirror, ()), (admin, (mirror,))):
    node.stop()
    node.binary = os.path.abspath(os.environ.get("SHARDFEED_BINARY", "target/release/shardfeed"))
    node.start(*peers)
wait_until(lambda: admin.get_mirror_state(group_id) == "active", "the upgraded mirror is active")
time.sleep(15)
mirror.stop()
files = mirror.read_files()
paths = [
    str(path.relative_to(mirror.directory)) for path in files if GROUP_NAME.encode() in files[path]
]
print(paths)
report_failures("files on the mirror that contain the group's name", len(paths))
