"""Steps: a relay on a disk of 128 MiB, with the default budget of three quarters of it, stores 45 MB of posts. One byte of its
database is damaged, and it rebuilds the store. Members then post 45 MB more. The script needs permission to create a mount
namespace. --control omits the damage.

Expected (STO1, OPS9): the budget keeps the relay from filling its disk, so it stores a further post.
Got: the disk is full at 73% of the budget. The relay evicts nothing and stores nothing until the operator deletes damaged-1.
2 of 2 runs. fc745e9 also fills the disk.
Cause: no budget counts damaged-N, and it never expires. Store::shrink_upgrade_backups in
crates/shardfeed-store/src/backup/retained.rs fixes the same bug only for upgrade-backup-N.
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

from driver import SCRATCH, Node, disable_compression, poll_until, report_figure, require

disable_compression()

disk_path = SCRATCH / "relay"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
author.publish("payload to be damaged", purpose="notes")
author.publish_large_texts(450)
relay.stop()
if "--control" not in sys.argv:
    with open(disk_path / "store.sqlite", "r+b") as database_file:
        database_file.seek(database_file.read().index(b"to be damaged"))
        database_file.write(b"T")
relay.start()
relay.send_bytes("POST", "/v1/storage/check")
require(
    "--control" in sys.argv or poll_until((disk_path / "damaged-1").exists),
    "the relay did not rebuild its store",
)
Node("writer", relay).publish_large_texts(450)
member = Node("member", relay)
member.publish_large_texts(5)
is_stored = poll_until(lambda: member.count_stored_elsewhere() == 5, 60)
print(
    "free bytes:",
    shutil.disk_usage(disk_path).free,
    relay.call("GET", "/v1/storage"),
    relay.list_doctor_problems(),
)
report_figure("the relay stored the further posts", is_stored, is_stored)
