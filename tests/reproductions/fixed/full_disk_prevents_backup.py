"""Steps: a device writes posts until its disk of 60 MiB is full and a write gets status 507. Its owner runs
`shardfeed backup` to another disk, which is empty and large. The script needs permission to create a mount namespace.
With --control the device stops writing while its disk has room.

Expected (OPS5, STO7: "Reads keep working"): the backup succeeds, and holds every confirmed post.
Got: every attempt fails with "the disk is full or not writable", also after a restart.
Cause: Store::create_snapshot in crates/shardfeed-store/src/backup/mod.rs first checkpoints the WAL into store.sqlite,
which needs space on the full disk. It neither copies the WAL instead nor releases store.reserve.
"""

import atexit
import json
import os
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

from driver import SCRATCH, Node, make_text, report_failures

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

device = Node("device")
confirmed_texts = set()
for _ in range(100 if "--control" in sys.argv else 10_000):
    texts = [make_text(2_000) for _ in range(20)]
    body = {"entries": [{"purpose": "posts", "content": {"text": text}} for text in texts]}
    status, _ = device.send_bytes("POST", "/v1/entries/batch", json.dumps(body).encode())
    if status == 507:
        break
    confirmed_texts.update(texts)
print(f"confirmed posts: {len(confirmed_texts)}; status of the last write: {status}")
result = device.run_command("backup", str(SCRATCH / "restored"))
print("backup:", result.returncode, result.stdout.strip(), result.stderr.strip())
if result.returncode != 0:
    device.stop()
    device.start()
    print(
        "backup after a restart:",
        device.run_command("backup", str(SCRATCH / "second")).stderr.strip() or "succeeded",
    )
restored_texts = Node("restored").get_texts() if result.returncode == 0 else set()
report_failures("confirmed posts that are in no backup", len(confirmed_texts - restored_texts))
