"""Steps: a device of release 0.2.0 has an intact store of 20 MB, and another program has filled its disk. The new release
is started once. The owner then frees 8 MiB, which is ample for the migration, and starts it again. The script needs
permission to create a mount namespace. With --control the start on the full disk is left out.

Expected (OPS11, STO7): a migration that fails for lack of space leaves the store as it was, and the next start
completes it.
Got: the first start logs 'the store is damaged; rebuilding it reason="no such table: excerpts"' and moves the intact
database to damaged/. Neither release starts until there is room for a second copy of the database. The store then
goes through a salvage, with its losses, and there is no upgrade backup.
Cause: when the commit in Store::migrate_to_version_3 (crates/shardfeed-store/src/migration.rs) fails, Store::commit calls
rollback and reload_state, which queries the table `excerpts` that was just rolled back. That error replaces DiskFull,
and Store::open_intact in crates/shardfeed-store/src/recovery/mod.rs takes any SQL error for damage (by reading).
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

from driver import SCRATCH, Node, get_binary, make_text, report_figure

old_binary, new_binary = os.environ["SHARDFEED_BINARY_0_2_0"], get_binary("shardfeed")
disk_path = SCRATCH / "device"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=120m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])


def try_start(binary: str) -> bool:
    device.binary = binary
    try:
        device.start()
        return True
    except SystemExit:
        return False


device = Node("device", binary=old_binary)
for _ in range(20):
    entries = [{"purpose": "posts", "content": {"text": make_text(10_000)}} for _ in range(100)]
    device.call("POST", "/v1/entries/batch", {"entries": entries})
device.stop()

filler_path = disk_path / "filler"
filler_bytes = shutil.disk_usage(disk_path).free
filler_path.write_bytes(bytes(filler_bytes))
if "--control" not in sys.argv and try_start(new_binary):
    device.stop()
os.truncate(filler_path, filler_bytes - (8 << 20))

entry_count = len(device.get_texts()) if try_start(new_binary) else None
if entry_count is None:
    print("release 0.2.0 starts:", try_start(old_binary))
is_marked_damaged = any(device.directory.glob("damaged*"))
print("the intact store was moved to damaged/:", is_marked_damaged)
report_figure(
    "entries after the upgrade, of 2000", entry_count, entry_count == 2000 and not is_marked_damaged
)
