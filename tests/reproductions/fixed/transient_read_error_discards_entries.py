"""Steps: a device without peers has 60 posts of 100 kB. For three seconds, one read in 200 fails with EIO, as on a USB
disk with a loose cable; strace injects the errors. A client lists the entries meanwhile. The errors then end, and the
node restarts. No byte on the disk is ever damaged. With --control strace injects nothing.

Expected (OPS9, DUR3): the call may fail, but all 60 saved posts are listed once the disk is readable again.
Got: 59 of 60 posts are gone for good, and the intact database lies in damaged-1/, which nothing reads again. 3 of 3
runs. If every read fails for one second instead, the rebuild fails, and the process stays up and answers every call with
500 "no such table: key_values" until it is restarted (2 of 2 runs; the cause is that of rebuild_needs_second_copy).
Cause: SQLite reports EIO as SQLITE_CORRUPT, so Database::record_failure in crates/shardfeed-store/src/database.rs marks
the store damaged, and Engine::reset_after_rollback rebuilds it at once. salvage_topic and list_readable_rows in
crates/shardfeed-store/src/recovery/salvage.rs treat a read error as permanent damage.
"""

import contextlib
import sqlite3
import subprocess
import sys
import time

from driver import Node, make_text, processes, report_failures

device = Node("device")
texts = {make_text(100_000) for _ in range(60)}
for text in texts:
    device.publish(text)
time.sleep(10)  # Background indexing reads too.
device.stop()
device.start()

command = [
    "strace",
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-e",
    "trace=pread64",
    "-p",
    str(device.process.pid),
]
if "--control" not in sys.argv:
    command += ["-e", "inject=pread64:error=EIO:when=1+200"]
injector = subprocess.Popen(command)
processes.append(injector)
time.sleep(1)
with contextlib.suppress(OSError):
    print(
        "status of GET /v1/entries:",
        device.send_bytes("GET", "/v1/entries?limit=1000", timeout_s=20)[0],
    )
time.sleep(2)
injector.terminate()
injector.wait()
time.sleep(3)
device.stop()
device.start()
for path in device.directory.glob("damaged*/store.sqlite"):
    with contextlib.closing(sqlite3.connect(path)) as database:
        print(
            f"integrity_check of {path.parent.name}:",
            *database.execute("PRAGMA integrity_check").fetchone(),
        )
report_failures(
    "saved posts that the device no longer lists, of 60", len(texts - device.get_texts())
)
