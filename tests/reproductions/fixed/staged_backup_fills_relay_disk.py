"""Steps: a relay keeps 105 MB of posts and attachments on a disk of 200 MiB, within its default budget of 150 MiB. As
under the unit from `relay setup` (ProtectSystem=strict), its process cannot write to the backup disk, which is empty
and large. The operator runs `shardfeed backup`. The script needs permission to create a mount
namespace. With --control the relay's process can write to the backup disk.

Expected (OPS5): the backup succeeds.
Got: the command fails with "the disk is full", so a relay that uses over half of its disk has no online backup.
Cause: stage_backup in crates/shardfeed-cli/src/commands/backup.rs has the node write a second copy of the database and
of all files into the data directory, whose disk the default budget fills to three quarters.
"""

import atexit
import os
import shlex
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

from driver import SCRATCH, Node, get_binary, make_text, report_figure, wait_until

disk_path, backup_disk_path = SCRATCH / "relay", SCRATCH / "usb"
disk_path.mkdir()
backup_disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

binary = get_binary("shardfeed")
sandbox_path = SCRATCH / "sandbox.sh"
mount_command = shlex.join(
    ["mount", "--bind", "-o", "ro", str(backup_disk_path), str(backup_disk_path)]
)
inner_command = shlex.quote(f'{mount_command} && exec "$0" "$@"')
sandbox_path.write_text(
    f'#!/bin/sh\nexec unshare --mount sh -c {inner_command} {shlex.quote(binary)} "$@"\n'
)
sandbox_path.chmod(0o700)

relay = Node(
    "relay", flags=["--relay"], binary=binary if "--control" in sys.argv else str(sandbox_path)
)
relay.binary = binary
member = Node("member", relay)
for _ in range(10):
    member.publish_file(os.urandom(6_000_000))
for _ in range(45):
    entries = [{"purpose": "notes", "content": {"text": make_text(10_000)}} for _ in range(100)]
    member.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: member.count_stored_elsewhere() == 10, "the relay keeps the files")
wait_until(lambda: relay.get_status()["entry_count"] >= 4_510, "the relay stores the entries")
print("storage:", relay.call("GET", "/v1/storage"))
result = relay.run_command("backup", str(backup_disk_path / "backup"))
print("backup:", result.returncode, result.stdout.strip(), result.stderr.strip())
file_count = len(list(backup_disk_path.glob("backup/blobs/replicas/*")))
report_figure("files in the backup, of 10", file_count, result.returncode == 0 and file_count == 10)
