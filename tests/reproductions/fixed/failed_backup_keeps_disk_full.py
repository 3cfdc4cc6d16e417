"""Steps: a relay has a database of 70 MB on a disk of 128 MiB. The operator runs `shardfeed backup` into another directory on the
same disk, which lacks the space. The relay then publishes 12 MB. The script needs permission to create a mount namespace.
--control omits the backup.

Expected (OPS5, STO7): the backup fails with "nothing was saved" and frees its space, so the relay keeps writing.
Got: it prints that, but leaves store.sqlite.partial with all 51 MB of free space. The relay refuses every write until the
operator finds that file. 3 of 3 runs. A regression: fc745e9 deletes the partial copy and passes.
Cause: extract_backup in crates/shardfeed-store/src/backup/output.rs removes nothing when write_files fails.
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

from driver import SCRATCH, Node, make_text, report_failures, require

disk_path = SCRATCH / "disk"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m,mode=700", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
(disk_path / "node").mkdir()
(SCRATCH / "node").symlink_to(disk_path / "node")
node = Node("node", flags=["--relay"])
for _ in range(70):
    entries = [{"purpose": "notes", "content": {"text": make_text(100_000)}} for _ in range(10)]
    node.call("POST", "/v1/entries/batch", {"entries": entries})
print("free bytes before the backup:", shutil.disk_usage(disk_path).free)
if "--control" not in sys.argv:
    output_directory = disk_path / "backup"
    result = node.run_command("backup", str(output_directory))
    require(result.returncode != 0, "the backup succeeded, although it exceeds the free space")
    print((result.stdout + result.stderr).strip())
    print({path.name: path.stat().st_size for path in output_directory.glob("*")})
print("free bytes after the backup:", shutil.disk_usage(disk_path).free)
statuses = [node.run_command("post", make_text(60_000)).returncode for _ in range(200)]
report_failures("refused posts of 60 kB, of 200", sum(status != 0 for status in statuses))
