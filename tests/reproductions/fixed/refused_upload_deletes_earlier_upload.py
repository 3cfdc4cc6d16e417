"""Steps: on release 0.3.0, a client uploads a file and publishes an entry that names it
in its own field `image`. The node is upgraded. Another program fills the disk up to a few blocks. The client uploads the same
bytes again, and gets status 507 ("nothing was saved"). The script needs permission to create a mount namespace.
With --control the disk is filled too, but the upload is not repeated.

Expected (DUR3, STO7, OPS11; protocol/files.md, "Only the user's own deletion removes an upload"): the file is still there.
Got: the refused call has deleted the only copy of the confirmed upload. 5727263 keeps it: this is a regression of 5888c2a.
Cause: App::remove_refused_upload in crates/shardfeed-node/src/app/attachments/own_files.rs takes a file without a value in
UPLOAD_NAMESPACE and without a reference for a new one. Releases up to 0.3.0 recorded no uploads, and no migration does.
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

from driver import SCRATCH, Node, get_binary, report_failures, require

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])


def fill_disk(free_bytes: int) -> None:
    with open(disk_path / "filler", "wb", buffering=0) as filler:
        with contextlib.suppress(OSError):
            while filler.write(bytes(4096)):
                pass
        filler.truncate(filler.tell() - free_bytes)


content = b"q" * 3_000
device = Node("device", binary=os.environ["SHARDFEED_BINARY_0_3_0"])
blob_id = device.upload_file(content)
device.call("POST", "/v1/entries", {"purpose": "gallery", "content": {"image": blob_id}})
device.binary = get_binary("shardfeed")
for _ in range(2):
    device.stop()
    device.start()
    time.sleep(3)
require(device.download_file(blob_id, device) == content, "the upgrade lost the file")
fill_disk(4_096)
if "--control" not in sys.argv:
    status, _ = device.send_bytes("POST", "/v1/blobs", content)
    require(status == 507, f"expected status 507 for the upload, got {status}")
(disk_path / "filler").unlink()
time.sleep(3)
print("files in blobs/own:", len(list(disk_path.glob("blobs/own/*"))))
report_failures("lost uploads, of 1", int(device.download_file(blob_id, device) != content))
