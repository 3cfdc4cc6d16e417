"""Steps: a relay keeps 10 attachments. `shardfeed backup` writes to a disk so slow that the copy takes about 11 minutes, as
20 GiB do on a USB 2 stick. strace delays the fsync of the output directory by 630 s, once. With --control the delay is 5 s.

Expected (OPS5): the relay answers meanwhile, the command waits for the backup and exits with 0, and the backup is complete.
Got: after about 600 s it exited with 1 and "cannot reach the node", although the node had not abandoned the backup.
Cause: RESPONSE_TIMEOUT in crates/shardfeed-cli/src/client.rs also applied to POST /v1/backups.
"""

import os
import subprocess
import sys
import time

from driver import SCRATCH, Node, processes, report_figure, require, wait_until

DELAY_S = 5 if "--control" in sys.argv else 630

relay = Node("relay", flags=["--relay"])
author = Node("author", relay)
for _ in range(10):
    author.publish_file(os.urandom(100_000))
wait_until(lambda: author.count_stored_elsewhere() == 10, "the relay keeps the files")
author.stop()

output_directory = SCRATCH / "backup"
output_directory.mkdir()
injection = f"inject=fsync:delay_enter={DELAY_S}s:when=1"
options = [
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-P",
    output_directory,
    "-e",
    "trace=fsync",
    "-e",
    injection,
]
tracer = subprocess.Popen(["strace", *options, "-p", str(relay.process.pid)])
processes.append(tracer)
time.sleep(2)
start = time.monotonic()
backup = subprocess.Popen([relay.binary, "--data-dir", relay.directory, "backup", output_directory])
processes.append(backup)
while backup.poll() is None:
    require(relay.get_status()["is_relay"], "GET /v1/status does not report is_relay")
    time.sleep(1)
duration_s = time.monotonic() - start
tracer.kill()
print(f"duration of the command: {duration_s:.0f} s")
if backup.returncode == 0:
    require(duration_s >= DELAY_S, f"strace did not delay the backup by {DELAY_S} s")
    file_count = len(list(output_directory.glob("blobs/replicas/*")))
    require(file_count == 10, f"the backup has {file_count} attachments, expected 10")
    require(
        Node("backup", flags=["--relay"]).user_id == relay.user_id, "the backup has another user_id"
    )
report_figure("exit status of `shardfeed backup`", backup.returncode, backup.returncode == 0)
