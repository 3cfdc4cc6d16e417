"""Steps: a relay keeps 6 attachments of 4 MB. `shardfeed backup` is interrupted while it copies them, because the backup
disk of 15 MiB fills; killing the node leaves the same state. The operator makes room and repeats the command.
Later the relay's disk dies, and the backup becomes its data directory. The author connects, waits until all posts are
stored_elsewhere again, and goes offline. A follower fetches the attachments. The script needs permission to create a
mount namespace. With --control the backup disk has room from the start.

Expected (OPS5, OPS6, DUR5): the repeated command completes the backup, or the incomplete backup is refused as a data
directory. A restored relay confirms only the files that it holds whole.
Got: the repeated command fails with "store.sqlite already exists". The incomplete backup starts without a warning.
The restored relay confirms a truncated file and never fetches the rest: its post is stored_elsewhere, but no follower
can download the attachment.
Cause: Node::create_backup_with_files in crates/shardfeed-node/src/api/storage.rs writes store.sqlite before the files,
and copy_durable_blobs in crates/shardfeed-store/src/blobs/directory_storage.rs copies each file under its final name.
LocalCopy::read_durable_size in crates/shardfeed-node/src/app/attachments/copy.rs takes any file with a valid header
for complete.
"""

import atexit
import os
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

from driver import SCRATCH, Node, poll_until, report_failures, wait_until

FILE_COUNT = 6
FIGURE = "attachments of stored_elsewhere posts that the follower cannot download"

backup_disk_path = SCRATCH / "usb"
backup_disk_path.mkdir()
disk_size = "200m" if "--control" in sys.argv else "15m"
subprocess.run(
    ["mount", "-t", "tmpfs", "-o", f"size={disk_size}", "tmpfs", backup_disk_path], check=True
)
atexit.register(subprocess.run, ["umount", "--lazy", backup_disk_path])

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
contents = [os.urandom(4_000_000) for _ in range(FILE_COUNT)]
posts = [(*author.publish_file(content), content) for content in contents]
wait_until(lambda: author.count_stored_elsewhere() == FILE_COUNT, "the relay keeps the files")

backup_path = backup_disk_path / "backup"
result = relay.run_command("backup", str(backup_path))
print("first backup:", result.returncode, result.stderr.strip())
if result.returncode != 0:
    subprocess.run(["mount", "-o", "remount,size=200m", backup_disk_path], check=True)
    result = relay.run_command("backup", str(backup_path))
    print("repeated backup:", result.returncode, result.stderr.strip())
print(
    "file sizes in the backup:",
    sorted(path.stat().st_size for path in backup_path.glob("blobs/replicas/*")),
)

relay_id = relay.user_id
relay.kill()
shutil.rmtree(relay.directory)
if not (backup_path / "store.sqlite").exists():
    report_failures(FIGURE, 0)
shutil.copytree(backup_path, relay.directory)
try:
    relay.start()
except SystemExit:
    report_failures(FIGURE, 0 if result.returncode != 0 else FILE_COUNT)
wait_until(author.is_synced, "the author syncs with the restored relay")
time.sleep(10)
poll_until(lambda: author.count_stored_elsewhere() == FILE_COUNT, 60)
stored_ids = {entry["entry_id"] for entry in author.list_timeline() if entry["stored_elsewhere"]}
print("posts marked stored_elsewhere:", len(stored_ids))
author.stop()

follower = Node("follower", relay)
follower.follow(author)
wait_until(lambda: len(follower.list_timeline()) == FILE_COUNT, "the follower has the posts")
report_failures(
    FIGURE,
    sum(
        entry_id in stored_ids and follower.download_file(blob_id, author) != content
        for entry_id, blob_id, content in posts
    ),
)
