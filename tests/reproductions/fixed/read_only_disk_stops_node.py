"""Steps: a node has one post. Its file system becomes read-only, as with errors=remount-ro on a failing SD card: strace fails
its pwrite64 and ftruncate calls with EROFS. A client publishes, and lists the entries. The fault ends, and the client publishes
again. With --control only pwrite64 fails.

Expected (STO7): the write gets 507 ("the disk is full or not writable"), reads keep working, and writes resume.
Got: the node panics at its first write and exits, although no frame of that commit reached the WAL. 3 of 3 runs.
A regression: fc745e9 passes.
Cause: Database::discard_failed_commit in crates/shardfeed-store/src/database.rs runs after every SystemIoFailure and calls
`expect` on truncate_wal_file, which opens the WAL for writing and truncates it even if it has nothing to remove.
"""

import subprocess
import sys
import time

from driver import Node, poll_until, processes, report_failures, require

node = Node("node")
node.publish("before the fault")
system_calls = "pwrite64" if "--control" in sys.argv else "pwrite64,ftruncate"
options = [
    "-f",
    "-qq",
    "-o",
    "/dev/null",
    "-e",
    f"trace={system_calls}",
    "-e",
    f"inject={system_calls}:error=EROFS",
]
tracer = subprocess.Popen(["strace", *options, "-p", str(node.process.pid)])
processes.append(tracer)
time.sleep(2)
result = node.run_command("post", "during the fault")
require(result.returncode != 0, f"strace did not fail {system_calls}")
print("write during the fault:", result.stderr.strip())
time.sleep(3)
checks = {
    "the write gets disk_full": "disk_full" in result.stderr,
    "a read succeeds": "before the fault" in node.run_command("entries").stdout,
}
tracer.terminate()
tracer.wait()
checks["writes resume"] = poll_until(
    lambda: node.run_command("post", "after the fault").returncode == 0, 15
)
print(checks, "exit status of the node:", node.process.poll())
report_failures("failed checks, of 3", list(checks.values()).count(False))
