"""Steps: while a slow backup runs, the header of the write-ahead log is damaged, and the node writes 8 MB.
With --control the header stays intact.

Expected: the node keeps SQLite's POSIX lock on store.sqlite, which keeps other SQLite programs out.
Got: the lock is gone until the next start.
Cause: checkpoint_during_snapshot in crates/shardfeed-store/src/backup/mod.rs calls Wal::read_file, whose
read_page_size (wal.rs) opens and closes store.sqlite. See section 2.2 of https://www.sqlite.org/howtocorrupt.html.
"""

import socket
import sys
import time
from pathlib import Path

from driver import Node, disable_compression, make_text, report_failures, require

disable_compression()

node = Node("node")


def is_locked() -> bool:
    inode = (node.directory / "store.sqlite").stat().st_ino
    lines = Path("/proc/locks").read_text().splitlines()
    return any(
        "POSIX" in line and f" {node.process.pid} " in line and f":{inode} " in line
        for line in lines
    )


for _ in range(300):
    node.publish(make_text(100_000))
client = socket.create_connection(("127.0.0.1", int(node.api["url"].rsplit(":", 1)[1])))
client.sendall(
    f"GET /v1/backups/stream HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {node.api['token']}\r\n\r\n".encode()
)
client.recv(100)
time.sleep(1)
node.publish("first frame")
require(is_locked(), "the node has no lock before the damage")
if "--control" not in sys.argv:
    with open(node.directory / "store.sqlite-wal", "r+b") as wal_file:
        wal_file.write(b"\0")
for _ in range(80):
    node.publish(make_text(100_000))
report_failures("lost locks", int(not is_locked()))
