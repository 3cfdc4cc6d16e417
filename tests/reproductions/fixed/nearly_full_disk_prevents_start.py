"""Steps: a device that has uploaded a file receives 1,000 posts with attachments and is killed at once, before its
background scan has recorded them. Its disk then has 64 KiB free. It is started up to 10 times. The script needs
permission to create a mount namespace. With --control the disk has no free byte.

Expected (STO7: "An existing node also starts on a full disk"): the first start succeeds.
Got: all 10 starts exit with "the disk is full or not writable".
Cause: Store::initialize in crates/shardfeed-store/src/open.rs tests for a full disk with a commit of one page. If that
fits, the first step runs background work, and Engine::open in crates/shardfeed-node/src/engine/mod.rs returns the error
of its commit (by reading). Damage that the first step finds fails the start in the same way, although it was repaired.
"""

import atexit
import os
import shutil
import subprocess
import sys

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

from driver import SCRATCH, Node, report_failures

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

author = Node("author")
blob_ids = [author.upload_file(f"file {index}".encode()) for index in range(1_000)]
contents = [{"text": "photo", "attachments": [{"blob_id": blob_id}]} for blob_id in blob_ids]
author.call(
    "POST",
    "/v1/entries/batch",
    {"entries": [{"purpose": "posts", "content": item} for item in contents]},
)
# The device must not become a keeper of these files.
for blob_id in blob_ids:
    author.call("DELETE", f"/v1/blobs/{blob_id}")
device = Node("device", author)
device.upload_file(os.urandom(1_000))
device.follow(author)
while device.get_status()["entry_count"] < 1_000:
    pass
device.kill()
# The driver deletes api.json before a start, which would free its block.
(device.directory / "api.json").rename(device.directory / "api.json.spare")
free_bytes = 0 if "--control" in sys.argv else 64 << 10
(disk_path / "filler").write_bytes(bytes(shutil.disk_usage(disk_path).free - free_bytes))

failure_count = 0
while failure_count < 10:
    try:
        device.start()
        break
    except SystemExit:
        failure_count += 1
report_failures("failed starts, of at most 10", failure_count)
