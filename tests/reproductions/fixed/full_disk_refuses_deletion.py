"""Steps: another program fills a device's disk. The user deletes posts. The script needs permission to create a mount namespace.

Expected: deleting needs no free space, and the reserve is complete again once there is space.
Got: HTTP 507.
Cause: only a lower storage budget released store.reserve.
"""

import atexit
import contextlib
import os
import subprocess
import sys
import urllib.error

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import SCRATCH, Node, report_failures, require

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

device = Node("device")
entry_ids = [device.publish(f"post {index}")["entry_id"] for index in range(20)]
reserve_path = next(disk_path.rglob("store.reserve"))
reserve_bytes = reserve_path.stat().st_size
with open(disk_path / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
    while filler.write(bytes(4096)):
        pass
refusal_count = 0
for entry_id in entry_ids:
    try:
        device.call("DELETE", f"/v1/entries/{entry_id}")
    except urllib.error.HTTPError as error:
        require(error.code == 507, f"the deletion failed with HTTP {error.code}")
        refusal_count += 1
print("bytes taken from the reserve:", reserve_bytes - reserve_path.stat().st_size)
listed_count = len(device.get_texts(author=device.user_id))
require(
    listed_count == refusal_count, f"{listed_count} posts remain after {refusal_count} refusals"
)
(disk_path / "filler").unlink()
device.publish("after")
require(reserve_path.stat().st_size == reserve_bytes, "the reserve is not refilled")
report_failures("refused deletions", refusal_count)
