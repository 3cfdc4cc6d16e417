"""Steps: (1) every fsync of a relay fails with EIO, as on a dying disk; strace injects the error. A member posts, and the
operator runs `doctor`. (2) Another relay has 2 MiB of free disk space, and a member posts a photo of 4 MB. (3) That disk
fills completely, one write fails, and the operator frees all the space. The script needs permission to create a mount
namespace. With --control no fault occurs.

Expected (OPS13, OPS14, STO7): `doctor` names the storage failure in (1) and (2), and no longer reports one in (3).
Got: in (1) and (2) the relay does not store the data, but `doctor` reports nothing about storage and disk_full is
false. In (3) it still reports the error disk_full 30 s later. 3 of 3 runs.
Cause: check_node in crates/shardfeed-cli/src/commands/doctor/mod.rs reads only disk_full, and not failed_commits_total.
Store::is_disk_full (crates/shardfeed-store/src/transaction.rs) is the result of the last database commit: a failed write
of a file does not set it, and nothing clears it before the next write.
"""

import atexit
import contextlib
import json
import os
import subprocess
import sys
import time

if "--in-namespace" not in sys.argv:
    os.execvp(
        "unshare",
        [
            "unshare",
            "--map-root-user",
            "--mount",
            sys.executable,
            "-B",
            *sys.argv,
            "--in-namespace",
        ],
    )

from driver import SCRATCH, Node, make_text, poll_until, processes, report_failures

IS_CONTROL = "--control" in sys.argv


def list_problem_codes(node: Node) -> set[str]:
    return {code for code, _ in node.list_doctor_problems()} - {"no_peers"}


def is_failure_unreported(description: str, node: Node, member: Node) -> bool:
    is_stored = poll_until(lambda: member.count_stored_elsewhere() == 1, 15)
    codes = list_problem_codes(node)
    print(
        f"{description}: stored {is_stored}, disk_full {node.get_status()['disk_full']}, doctor reports {codes}"
    )
    member.stop()
    return not is_stored and not codes


def fill_disk(free_bytes: int) -> None:
    statistics = os.statvfs(disk_path)
    with contextlib.suppress(OSError), open(disk_path / "filler", "ab") as file:
        file.write(
            bytes(0 if IS_CONTROL else statistics.f_bavail * statistics.f_frsize - free_bytes)
        )


relay = Node("failing relay", flags=["--relay"])
options = ["-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync"]
options += [] if IS_CONTROL else ["-e", "inject=fsync,fdatasync:error=EIO"]
processes.insert(0, subprocess.Popen(["strace", *options, "-p", str(relay.process.pid)]))
time.sleep(2)
author = Node("author", relay)
author.publish("post")
failure_count = int(is_failure_unreported("fsync fails", relay, author))

disk_path = SCRATCH / "full relay"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m,mode=700", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])
relay = Node("full relay", flags=["--relay"])
for _ in range(400):  # The WAL of a relay in use keeps its blocks.
    relay.publish(make_text())
fill_disk(2 << 20)
photographer = Node("photographer", relay)
photographer.publish_file(os.urandom(4_000_000))
failure_count += is_failure_unreported("no space for files", relay, photographer)

fill_disk(0)
batch = [{"purpose": "posts", "content": {"text": make_text(50_000)}} for _ in range(200)]
print(
    "status of a large write:",
    relay.send_bytes("POST", "/v1/entries/batch", json.dumps({"entries": batch}).encode())[0],
)
(disk_path / "filler").unlink()
failure_count += not poll_until(lambda: not relay.get_status()["disk_full"], 30)
print("30 s after the space was freed, doctor reports", list_problem_codes(relay))
report_failures("wrong diagnoses, of 3", failure_count)
