"""Steps: another program has filled a device's disk. For 10 s, one client retries a post, and another lists the timeline.
The script needs permission to create a mount namespace. With --control nobody retries a post.

Expected (STO7: "Reads keep working"): every read returns status 200.
Got: about 40% of the reads return status 507 `disk_full`.
Cause: CallBatch::run_calls in crates/shardfeed-node/src/handle.rs runs a read that follows a write in the same open
transaction, and gives it that commit's error instead of running it again (by reading).
"""

import atexit
import collections
import os
import shutil
import subprocess
import sys
import threading
import time

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare",
        [
            "unshare",
            "--map-root-user",
            "--mount",
            sys.executable,
            "-B",
            *sys.argv,
            "--in-namespace",
        ],
    )

from driver import SCRATCH, Node, create_group, report_failures

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

device = Node("device")
for _ in range(40):
    device.publish("hello", group_id=create_group(device))
device.publish("hello")
device.list_timeline()
device.stop()
(disk_path / "filler").write_bytes(bytes(shutil.disk_usage(disk_path).free))
device.start()
deadline = time.monotonic() + 10


def retry_post() -> None:
    while time.monotonic() < deadline:
        device.send_bytes(
            "POST", "/v1/entries", b'{"purpose": "posts", "content": {"text": "refused"}}'
        )


if "--control" not in sys.argv:
    threading.Thread(target=retry_post, daemon=True).start()
status_counts = collections.Counter()
while time.monotonic() < deadline + 0.5:
    status_counts[device.send_bytes("GET", "/v1/timeline")[0]] += 1
print("statuses of the reads:", dict(status_counts))
report_failures("failed reads", status_counts.total() - status_counts[200])
