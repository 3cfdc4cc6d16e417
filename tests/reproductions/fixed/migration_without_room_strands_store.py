"""Steps: a device of release 0.1.0 has 60,000 posts, and 4 MiB of its disk are free. The new release is started twice.
If that fails, release 0.1.0 is started again. The script needs permission to create a mount namespace. With --control
32 MiB are free, which is also too little for an upgrade backup.

Expected (OPS11, STO7): one of the two releases starts and lists the posts. With too little room for a backup, the node
"logs a warning and migrates without it", and "an existing node also starts on a full disk".
Got: the new release commits store version 3 without a backup, then runs out of space and exits, at every start.
Release 0.1.0 refuses the store's version. The data is unreadable until space is freed.
Cause: Store::migrate_schema in crates/shardfeed-store/src/migration.rs sets user_version before it knows that
replace_version_1_indexes has room, and DiskFull in that clean-up of derived data is fatal (by reading).
"""

import atexit
import os
import random
import shutil
import subprocess
import sys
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

from driver import SCRATCH, Node, get_binary, make_text, report_figure

old_binary, new_binary = os.environ["SHARDFEED_BINARY_0_1_0"], get_binary("shardfeed")
disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])


def try_start(binary: str) -> bool:
    device.binary = binary
    try:
        device.start()
        return True
    except SystemExit:
        return False


device = Node("device", binary=old_binary)
words = [make_text(6) for _ in range(5_000)]
for _ in range(60):
    entries = [
        {"purpose": "posts", "content": {"text": " ".join(random.choices(words, k=20))}}
        for _ in range(1_000)
    ]
    device.call("POST", "/v1/entries/batch", {"entries": entries})
device.call("GET", "/v1/search?q=abc")
time.sleep(10)  # The search index is built in the background.
device.stop()

free_bytes = (32 if "--control" in sys.argv else 4) << 20
subprocess.run(
    ["mount", "-o", f"remount,size={shutil.disk_usage(disk_path).used + free_bytes}", disk_path],
    check=True,
)
is_started = try_start(new_binary) or try_start(new_binary) or try_start(old_binary)
entry_count = len(device.list_all("entries")) if is_started else None
report_figure("posts that either release lists, of 60000", entry_count, entry_count == 60_000)
