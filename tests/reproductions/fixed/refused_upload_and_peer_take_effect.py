"""Steps: another program fills a device's disk up to 20 KiB. The user uploads a file of 20,000 bytes, which fits, and adds a
peer. Both calls fail with status 507 ("nothing was saved"). The script needs permission to create a mount namespace.
With --control the disk has no free byte, and the second call is a follow.

Expected (STO7, DUR2): the device has neither the file nor the peer.
Got: the file stays in blobs/own for good, where no entry or upload record names it and the client has no id to delete it.
The device lists the peer and dials it until its next restart.
Cause: BlobWriter::finish_with_size in crates/shardfeed-node/src/api/upload.rs persists the file, and does not remove it when
the commit of record_upload fails. Engine::reset_after_rollback in engine/mod.rs keeps the peers that the failed call added.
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

from driver import SCRATCH, Node, report_failures, require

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
other = Node("other")
is_control = "--control" in sys.argv
fill_disk(0 if is_control else 20_480)
upload_status, _ = device.send_bytes("POST", "/v1/blobs", b"q" * 20_000)
if is_control:
    second_status, _ = device.send_bytes("PUT", f"/v1/follows/{other.user_id}", b"{}")
else:
    body = json.dumps({"address": other.address}).encode()
    second_status, _ = device.send_bytes("POST", "/v1/peers", body)
require(upload_status == 507, f"expected status 507 for the upload, got {upload_status}")
(disk_path / "filler").unlink()
time.sleep(3)
has_peer = second_status == 507 and bool(device.list_all("peers") + device.list_all("follows"))
device.stop()
device.start()
time.sleep(5)
has_file = any(disk_path.glob("blobs/own/*"))
print(f"second status: {second_status}; has the peer: {has_peer}; has the file: {has_file}")
report_failures("refused writes that took effect", has_peer + has_file)
