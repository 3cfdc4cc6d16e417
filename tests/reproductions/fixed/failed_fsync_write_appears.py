"""Steps: fsync fails for a moment with ENOSPC, as on a full thin-provisioned or network volume; strace injects the error. A post
is refused, and the node does not list it. The node is then killed and restarted. With --control the write to the WAL
fails instead of the fsync.

Expected (DUR2: "a refused write never appears"; STO7): the post is absent after the restart.
Got: the call returns status 500 and the post is not listed, but after the restart it is published. EIO does the same.
Cause: SQLite has written the commit frame to the WAL before the fsync. Store::commit in
crates/shardfeed-store/src/transaction.rs rolls back only in memory, so the next start recovers the frame (by reading).
"""

import json
import subprocess
import sys
import time

from driver import Node, processes, report_figure, require

system_calls = "pwrite64" if "--control" in sys.argv else "fsync,fdatasync"
device = Node("device")
device.publish("first")
time.sleep(3)  # Background indexing commits too.

options = [
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-e",
    f"trace={system_calls}",
    "-e",
    f"inject={system_calls}:error=ENOSPC",
]
injector = subprocess.Popen(["strace", *options, "-p", str(device.process.pid)])
processes.append(injector)
time.sleep(2)
body = json.dumps({"purpose": "posts", "content": {"text": "refused"}}).encode()
try:
    status, response = device.send_bytes("POST", "/v1/entries", body, timeout_s=20)
except OSError:
    report_figure("the write got no response, so it may be saved", True, True)
injector.terminate()
injector.wait()
print("response:", status, response.decode())
require(status >= 400, "the write succeeded although its commit failed")
if device.process.poll() is None:
    print("listed before the restart:", "refused" in device.get_texts())
device.kill()
device.start()
has_appeared = "refused" in device.get_texts()
report_figure("the refused post appeared", has_appeared, not has_appeared)
