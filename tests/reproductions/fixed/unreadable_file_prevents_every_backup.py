"""Steps: a relay keeps three files of a member. One of them has a bad sector: strace makes every read of that file fail with EIO.
The operator runs `shardfeed backup` three times, to save the relay from its failing disk. --control injects the error
into a path that the relay does not use.

Expected (OPS5, FIL1): a backup with the database, the keys and the readable files; or the relay fetches the file again
from its author, who is online, so that a later backup succeeds.
Got: each backup fails and deletes what it wrote. The error blames the destination and does not name the file, `storage check`
and `doctor` find nothing, and the file is not fetched again.
Cause: Snapshot::read in crates/shardfeed-store/src/backup/snapshot.rs passes a read error of one attachment on as the
failure of the whole stream, and does not call BlobStore::report_damage.
"""

import os
import subprocess
import sys
import time

from driver import SCRATCH, Node, processes, report_figure, wait_until

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
blob_ids = [author.publish_file(b"file" + os.urandom(100_000))[1] for _ in range(3)]
wait_until(lambda: author.count_stored_elsewhere() == 3, "the relay keeps the files")
path = relay.directory / "blobs/replicas" / ("unused" if "--control" in sys.argv else blob_ids[0])
options = ["-f", "-qq", "-o", os.devnull, "-P", str(path), "-e", "inject=read,pread64:error=EIO"]
processes.append(subprocess.Popen(["strace", *options, "-p", str(relay.process.pid)]))
time.sleep(2)
for _ in range(3):
    result = relay.run_command("backup", str(SCRATCH / "backup"))
    print("backup:", result.returncode, result.stderr.strip())
    if result.returncode == 0:
        break
    time.sleep(5)
print("storage check:", relay.run_command("storage", "check").returncode)
print("doctor:", relay.list_doctor_problems())
report_figure("a backup succeeded", result.returncode == 0, result.returncode == 0)
