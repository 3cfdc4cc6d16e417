"""Steps: another program fills a device's disk. The user exports a bundle to another disk, to carry the unsent posts to a
relay. The script needs permission to create a mount namespace. With --control the disk keeps 20 MiB free.

Expected (STO7: "Reads keep working"; DEL7): the export succeeds, as `backup` and `export` do.
Got: "the disk is full or not writable; nothing was saved", also without --after.
Cause: ExportState::start in crates/shardfeed-node/src/bundle/export.rs must commit the cursor for a later --after.
"""

import atexit
import contextlib
import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import SCRATCH, Node, report_figure

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])


def fill_disk(free_bytes: int = 0) -> None:
    with open(disk_path / "filler", "wb", buffering=0) as filler:
        with contextlib.suppress(OSError):
            while filler.write(bytes(4096)):
                pass
        filler.truncate(filler.tell() - free_bytes)


device = Node("device")
device.publish("post")
device.stop()
device.start()
time.sleep(2)
fill_disk(20 << 20 if "--control" in sys.argv else 0)
result = device.run_command("bundle", "export", str(SCRATCH / "bundle"))
print(result.stderr.strip())
report_figure("exit status of the export", result.returncode, result.returncode == 0)
