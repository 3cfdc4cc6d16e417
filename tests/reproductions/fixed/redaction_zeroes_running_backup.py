"""Steps: a device without peers has 400 posts of 100 kB, and one damaged page of a derived table, which no read has met yet.
`shardfeed backup` writes to a slow medium (the command is paused for 15 s). The node cannot write there itself, as under the
relay's systemd unit. Meanwhile `storage check` finds the damage, and the node rebuilds its store with all 400 posts. The backup
then reports success. Later the disk dies, and the user restores that backup. The script needs permission to create a mount
namespace. With --control the check follows the backup.

Expected (OPS5, "as they were at one instant"; OPS9; DUR3): the backup fails, or the restored node has all 400 posts.
Got: the backup succeeds, but most payloads in it are zeros. The restored node lacks 318 to 349 posts. 5727263 restores all 400.
Cause: a snapshot keeps reading the database file after a rebuild has moved it to damaged-N/ (checkpoint_during_snapshot in
crates/shardfeed-store/src/backup/mod.rs). Since b488242, Store::redact_damaged_databases in recovery/redaction.rs merges the WAL
into that file and overwrites its payloads, without waiting for the snapshot or cancelling it.
"""

import contextlib
import signal
import sqlite3
import subprocess
import sys
import time

from driver import (
    SCRATCH,
    Node,
    disable_compression,
    get_binary,
    make_text,
    processes,
    report_failures,
    require,
)

disable_compression()

POST_COUNT = 400
medium_path, wrapper_path = SCRATCH / "medium", SCRATCH / "sandboxed"
medium_path.mkdir()
wrapper_path.write_text(
    "#!/bin/sh\nexec unshare --map-root-user --mount sh -c "
    f"""'mount -t tmpfs -o ro tmpfs {medium_path} && exec {get_binary("shardfeed")} "$@"' sh "$@"\n"""
)
wrapper_path.chmod(0o700)
device = Node("device", binary=str(wrapper_path))
for _ in range(POST_COUNT):
    device.call(
        "POST", "/v1/entries", {"purpose": "notes", "content": {"data": make_text(100_000)}}
    )
device.stop()
database_path = device.directory / "store.sqlite"
with contextlib.closing(sqlite3.connect(database_path)) as connection:
    sql = (
        "SELECT rootpage, page_size FROM sqlite_schema, pragma_page_size WHERE name = 'peer_states'"
    )
    page_number, page_bytes = connection.execute(sql).fetchone()
device.start()
time.sleep(2)
with open(database_path, "r+b") as database_file:
    database_file.seek((page_number - 1) * page_bytes)
    database_file.write(bytes(page_bytes))


def count_posts() -> int:
    return len(device.list_all("entries", purpose="notes"))


def rebuild_store() -> None:
    device.send_bytes("POST", "/v1/storage/check")
    require(count_posts() == POST_COUNT, "the rebuild lost posts")
    require((device.directory / "damaged-1").exists(), "the store was not rebuilt")


backup_path = medium_path / "backup"
command = [get_binary("shardfeed"), "--data-dir", device.directory, "backup", backup_path]
backup = subprocess.Popen(command)
processes.append(backup)
while not (backup_path / "store.sqlite.partial").exists():
    require(backup.poll() is None, "the backup ended before its pause")
backup.send_signal(signal.SIGSTOP)
if "--control" not in sys.argv:
    rebuild_store()
time.sleep(15)
backup.send_signal(signal.SIGCONT)
if backup.wait() != 0:
    report_failures("the backup failed and said so; lost posts", 0)
if "--control" in sys.argv:
    rebuild_store()
device.kill()
device.directory, device.binary = backup_path, get_binary("shardfeed")
device.start()
device.send_bytes("POST", "/v1/storage/check")
report_failures(f"posts that the backup lacks, of {POST_COUNT}", POST_COUNT - count_posts())
