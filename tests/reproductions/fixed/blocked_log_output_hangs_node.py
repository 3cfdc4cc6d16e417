"""Steps: a node runs with the default log filter and its standard error on a terminal. The terminal's output is
suspended with Ctrl-S. The user links a second device, which logs one line, and then publishes a post. With --control,
the output is not suspended.

Expected: the write succeeds (DUR7) and reaches a connected follower within 60 s (B4).

Got: GET /v1/status and POST /v1/entries time out, and the follower gets nothing.

Cause (by reading): the subscriber in crates/shardfeed-cli/src/daemon/system.rs uses `with_writer(io::stderr)`, so each
log call blocks its thread, here the engine's, until the terminal or pipe accepts the line.
"""

import json
import os
import pty
import subprocess
import sys
import time

from driver import Node, poll_until, processes, report_failures, wait_until

IS_CONTROL = "--control" in sys.argv
XOFF = b"\x13"

relay = Node("relay", flags=["--relay"])
author, follower = Node("author", relay), Node("follower", relay)
follower.follow(author)
author.stop()

api_path = author.directory / "api.json"
api_path.unlink(missing_ok=True)
controller_fd, terminal_fd = pty.openpty()
command = [
    author.binary,
    "run",
    "--data-dir",
    str(author.directory),
    "--no-discovery",
    "--api",
    "127.0.0.1:0",
]
command += ["--listen", author.address, "--peer", relay.address]
processes.append(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=terminal_fd))
wait_until(api_path.exists, "the author writes api.json")
author.api = json.loads(api_path.read_text())
wait_until(author.is_synced, "the author reconnects")

if not IS_CONTROL:
    os.write(controller_fd, XOFF)
code = author.call("POST", "/v1/devices/link-codes", {})["code"]
Node("laptop", relay, first_flags=("--link", code))
time.sleep(10)

failure_count = 0
post = {"purpose": "posts", "content": {"text": "hello"}}
for method, path, body in (("GET", "/v1/status", None), ("POST", "/v1/entries", post)):
    try:
        author.call(method, path, body, timeout_s=10)
    except TimeoutError:
        print(f"{method} {path}: timeout after 10 s")
        failure_count += 1
failure_count += not poll_until(lambda: "hello" in follower.get_texts())
report_failures("failed operations (status, write, delivery), of 3", failure_count)
