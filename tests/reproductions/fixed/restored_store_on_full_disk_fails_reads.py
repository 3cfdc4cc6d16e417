"""Steps: a device publishes a post and is stopped. Its data directory is replaced by a copy, as in a restore or a move, and the disk is full
when it starts. With --lost-wal it is killed and store.sqlite-wal is deleted instead. With --control the directory stays as it is.
The script needs permission to create a mount namespace.

Expected (STO7): "reads and starts work" on a full disk.
Got: every call, also GET /v1/status, fails with 507 for as long as the disk is full.
Cause (by reading and the log): the load of the identity (crates/shardfeed-node/src/app/identity/state.rs, "starting a new generation") writes whenever the incarnation
differs. The commit fails, the rollback reloads the identity, and that writes again, so each read shares a transaction that cannot commit.
"""

import atexit
import os
import shutil
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import SCRATCH, Node, report_failures

DISK = SCRATCH / "disk"
DISK.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", DISK], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", DISK])


def fill_disk() -> None:
    (DISK / "filler").write_bytes(bytes(shutil.disk_usage(DISK).free))


device = Node("disk/device")
device.log_path = SCRATCH / "device.log"
device.publish("first")
device.stop()
if "--lost-wal" in sys.argv:
    device.start()
    device.publish("second")
    device.kill()
    (device.directory / "store.sqlite-wal").unlink()
elif "--control" not in sys.argv:
    device.directory.rename(DISK / "original")
    shutil.copytree(DISK / "original", device.directory)
fill_disk()
# The driver's own request after the start may fail.
device.get_status = dict
device.start()
statuses = []
for _ in range(5):
    statuses += [
        device.send_bytes("GET", f"/v1/{name}")[0] for name in ("status", "timeline", "entries")
    ]
    time.sleep(1)
print(statuses)
report_failures("failed reads, of 15", sum(status != 200 for status in statuses))
