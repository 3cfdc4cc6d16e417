"""Steps: a device has 30 MB of posts, and 15 MiB of its disk are free. One byte of one entry in store.sqlite is
corrupted, and a start or `storage check` finds it. The rebuild fails for lack of space, and so does the next start.
The owner makes room by moving the damaged database (the directories damaged*) to another disk, and starts the node.
store.keys is intact. The script needs permission to create a mount namespace. With --control the disk has room, so
the rebuild completes before the same directories are moved.

Expected (OPS9, OPS10): the node restores its keys from store.keys, or refuses to start. It never creates a new user.
Got: the node starts as a new user with a new device key, logs no warning, and overwrites store.keys with the new keys.
Cause: Store::rebuild in crates/shardfeed-store/src/recovery/mod.rs commits the schema of the new store.sqlite, but
the keys only with the first 50,000 positions. Store::open_intact consults store.keys only if store.sqlite has length
0, so it accepts a database without an identity, and IdentityRecord::open in
crates/shardfeed-node/src/app/identity/state.rs creates one (by reading).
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

from driver import SCRATCH, Node, disable_compression, make_text, report_figure

disable_compression()

disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])


def try_start(node: Node) -> bool:
    try:
        node.start()
        return True
    except SystemExit:
        return False


device = Node("device")
user_id = device.user_id
device.publish("corrupted", purpose="other")
for _ in range(30):
    entries = [{"purpose": "posts", "content": {"text": make_text(10_000)}} for _ in range(100)]
    device.call("POST", "/v1/entries/batch", {"entries": entries})
device.stop()
if "--control" not in sys.argv:
    disk_bytes = shutil.disk_usage(disk_path).used + (15 << 20)
    subprocess.run(["mount", "-o", f"remount,size={disk_bytes}", disk_path], check=True)
store_path = device.directory / "store.sqlite"
with open(store_path, "r+b") as store_file:
    store_file.seek(store_path.read_bytes().index(b'"corrupted"') + 1)
    store_file.write(b"C")
if try_start(device):
    print("storage check:", device.run_command("storage", "check").stderr.strip())
    device.stop()
if try_start(device):
    device.stop()
for path in device.directory.glob("damaged*"):
    print("moving", path.name, "to another disk")
    shutil.move(path, SCRATCH / path.name)
is_new_user = False
if try_start(device):
    is_new_user = device.user_id != user_id
    print(f"user id before: {user_id[:16]}, after: {device.user_id[:16]}")
    device.stop()
print(
    "store.keys has the original user:",
    bytes.fromhex(user_id) in (device.directory / "store.keys").read_bytes(),
)
report_figure("the node became a new user", is_new_user, not is_new_user)
