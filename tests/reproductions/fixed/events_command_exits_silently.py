"""Steps: `shardfeed events` prints its first event, and the node is stopped.

Expected: the command, which runs until interrupted, names the cause and exits with status 1.
Got: it exits with status 0 and no message.
"""

import subprocess

from driver import Node, processes, report_figure, require

node = Node("node")
command = [node.binary, "--data-dir", str(node.directory), "events"]
process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
processes.append(process)
require("reset" in process.stdout.readline(), "the first event is not reset")
node.stop()
message = process.communicate(timeout=60)[1]
report_figure(
    "exit status and message",
    (process.returncode, message),
    process.returncode == 1 and "event stream" in message,
)
