"""Steps: a backup is restored as docs/storage.md says, by copying it "into an empty data directory". That directory was
made with `mkdir` under umask 022, and the files have mode 0644, as after `cp` from a FAT USB stick. The node starts.
With --control the copy preserves the backup's modes.

Expected (STO9): the data directory of the running node has mode 0700, or the node refuses to start.
Got: it keeps mode 0755, and store.sqlite, which holds the private keys, and its WAL have 0644. `doctor` reports nothing.
Cause: LockedDirectory::acquire in crates/shardfeed-store/src/directory.rs and create_data_directory in
crates/shardfeed-cli/src/daemon/system.rs set the mode only of a directory that they create.
"""

import os
import shutil
import sys

from driver import SCRATCH, Node, report_figure, require

os.umask(0o022)
original = Node("original")
require(
    original.run_command("backup", str(SCRATCH / "backup")).returncode == 0, "the backup failed"
)
original.stop()
if "--control" in sys.argv:
    shutil.copytree(SCRATCH / "backup", SCRATCH / "restored")
else:
    (SCRATCH / "restored").mkdir()
    for path in (SCRATCH / "backup").iterdir():
        if path.is_file():
            shutil.copyfile(path, SCRATCH / "restored" / path.name)
try:
    restored = Node("restored")
except SystemExit:
    report_figure("the node refused the directory", True, "--control" not in sys.argv)
print(
    {
        path.name: f"{path.stat().st_mode & 0o777:04o}"
        for path in restored.directory.glob("store.sqlite*")
    }
)
print("doctor:", restored.list_doctor_problems())
mode = restored.directory.stat().st_mode & 0o777
report_figure("mode of the data directory", f"{mode:04o}", mode == 0o700)
