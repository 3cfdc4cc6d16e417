"""Steps: a device publishes a post, which its relay stores, and is killed. store.sqlite-wal is deleted, and the disk is full at the next
start. The node is stopped with SIGTERM, the disk is freed, and the node starts offline, publishes and connects.
With --control the node on the full disk gets SIGKILL instead. The script needs permission to create a mount namespace.

Expected (B1, OPS9; storage.md: it "writes to new logs if a truncated or deleted write-ahead log took recorded entries with it"): the relay shows all posts.
Got: the device signs the same sequence again. The log is forked, and the relay hides both posts.
Cause: c37bc0e2. Engine::shut_down calls Store::clear_recorded_position (crates/shardfeed-store/src/recovery/commit_record.rs) although
pending_start, which holds the renewed incarnation, was never committed. That erases the only evidence of the loss.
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

from driver import SCRATCH, Node, poll_until, report_failures, wait_until

DISK = SCRATCH / "disk"
DISK.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", DISK], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", DISK])


def fill_disk() -> None:
    (DISK / "filler").write_bytes(bytes(shutil.disk_usage(DISK).free))


relay = Node("relay", flags=["--relay"])
device = Node("disk/device", relay)
device.log_path = SCRATCH / "device.log"
device.publish("first")
device.stop()
device.start(relay)
device.publish("second")
wait_until(lambda: "second" in relay.get_texts(), "the relay stores the second post")
device.kill()
relay.stop()
(device.directory / "store.sqlite-wal").unlink()
fill_disk()
# GET /v1/status may fail with 507 during this start.
device.get_status = dict
device.start()
del device.get_status
time.sleep(1)
device.kill() if "--control" in sys.argv else device.stop()
(DISK / "filler").unlink()
device.start()
device.publish("third")
relay.start()
device.add_peer(relay)
texts = {"first", "second", "third"}
poll_until(lambda: texts <= relay.get_texts(), 20)
print(f"forks: {len(relay.list_all('forks'))}")
report_failures("confirmed posts that the relay does not show", len(texts - relay.get_texts()))
