"""Steps: an offline device has posts, one of them with a voice note of 20 kB. Another program fills its disk. The user calls
`POST /v1/devices/join` with a link code of another user and `discard`. The call fails with status 507 ("nothing was saved"),
so the user frees space and keeps the account. The script needs permission to create a mount namespace.
With --control the refused write is a post.

Expected (STO7: "none of it is saved"; DUR2, DUR3): the device has its user, its posts and their files.
Got: it has the user and the posts, but every file is deleted for good. So are `upgrade-backup-N` and `damaged-N` (by reading).
Cause: replace_identity in crates/shardfeed-node/src/app/identity/joining.rs calls delete_retained_stores and evict_files
before the commit. A failed commit, or a crash before it, rolls back only the database.
"""

import atexit
import contextlib
import json
import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import SCRATCH, Node, make_text, report_figure, require

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

code = Node("other").call("POST", "/v1/devices/link-codes", {})["code"]
device = Node("device")
content = b"voice" + os.urandom(20_000)
_, blob_id = device.publish_file(content)
for _ in range(50):
    device.publish(make_text(1_000))
device.stop()
device.start()
time.sleep(2)
with open(disk_path / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while filler.write(bytes(4096)):
        pass

if "--control" in sys.argv:
    path, body = "/v1/entries", {"purpose": "posts", "content": {"text": make_text(60_000)}}
else:
    path, body = "/v1/devices/join", {"code": code, "discard": True}
status, response = device.send_bytes("POST", path, json.dumps(body).encode())
print("response:", status, response.decode()[:200])
(disk_path / "filler").unlink()
if status == 200 and "--control" not in sys.argv:
    report_figure("the join succeeded", True, True)
require(status == 507, f"expected status 507, got {status}")
user_id = device.user_id
device.stop()
device.start()
require(device.user_id == user_id and "photo" in device.get_texts(), "the refused call was saved")
has_file = device.download_file(blob_id, device) == content
report_figure("the device still has its file", has_file, has_file)
