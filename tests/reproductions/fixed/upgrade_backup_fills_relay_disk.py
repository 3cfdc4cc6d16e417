"""Steps: a relay of release 0.2.0 on a disk of 128 MiB keeps 44 MB of files. It is upgraded, and has the default budget of
three quarters of the disk. Members then post 48 MB of new files, which evict the old ones, and 35 MB of text. The script
needs permission to create a mount namespace. With --control the operator deletes the upgrade backup at once.

Expected (STO1, OPS11): the budget keeps the relay from filling its disk, so it stores a further post.
Got: the disk is full at 75% of the budget. The relay evicts nothing more and stores nothing, until the backup expires.
3 of 3 runs.
Cause: link_files in crates/shardfeed-store/src/backup/upgrade.rs keeps evicted files allocated for 14 days, and
Budget::run_slice counts neither them nor the copy of the database. Files take up to 37.5% of the disk, and the budget 75%.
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

from driver import SCRATCH, Node, get_binary, poll_until, report_figure


def publish_files(count: int) -> None:
    for _ in range(count):
        author.publish_file(os.urandom(4_000_000))
        poll_until(lambda: author.list_timeline()[-1]["stored_elsewhere"], 5)


disk_path = SCRATCH / "relay"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
earlier_binary = os.environ["SHARDFEED_BINARY_0_2_0"]
relay = Node("relay", flags=["--relay"], binary=earlier_binary)
author = Node("author", relay, binary=earlier_binary)
publish_files(11)
for node in (author, relay):
    node.stop()
    node.binary = get_binary("shardfeed")
relay.start()
author.start(relay)
if "--control" in sys.argv:
    shutil.rmtree(relay.directory / "upgrade-backup-2")
publish_files(12)
Node("writer", relay).publish_large_texts(350)
member = Node("member", relay)
member.publish_large_texts(5)
is_stored = poll_until(lambda: member.count_stored_elsewhere() == 5, 60)
print("free bytes:", shutil.disk_usage(disk_path).free, *relay.send_bytes("GET", "/v1/storage"))
report_figure("the relay stored the further posts", is_stored, is_stored)
