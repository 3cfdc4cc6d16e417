"""Steps: strace records the receive timeouts that `backup` and `storage check` set on their socket.

Expected (OPS5): neither limits the wait for the response, because its duration grows with the store.
Got: both gave up after 600 s with "cannot reach the node", while the node went on.
Cause: RESPONSE_TIMEOUT in crates/shardfeed-cli/src/client.rs applied to every call.
"""

import re
import subprocess

from driver import SCRATCH, Node, report_failures, require


def has_response_timeout(*arguments) -> bool:
    command = [
        "strace",
        "-f",
        "-qq",
        "-xx",
        "-e",
        "trace=setsockopt",
        node.binary,
        "--data-dir",
        node.directory,
        *arguments,
    ]
    trace = subprocess.run(command, capture_output=True, text=True, check=True).stderr
    values = re.findall(r"SO_RCVTIMEO\w*, (.*), \d+\)", trace)
    return any(re.search(r"\\x(?!00)|=[1-9]", value) for value in values)


node = Node("node")
require(
    has_response_timeout("storage", "status"),
    "the trace does not show the timeout of an ordinary call",
)
failure_count = has_response_timeout("backup", SCRATCH / "backup") + has_response_timeout(
    "storage", "check"
)
report_failures("commands with a response timeout, of 2", failure_count)
