"""Steps: a relay has a database of 31 MB on a disk of 128 MiB. As under the unit from `relay setup`, its process cannot write to
the backup disk. `shardfeed backup` is paused during the copy (Ctrl-Z; a slow or hung backup disk has the same effect), while a
member publishes 6,000 posts of 10 bytes. The command is resumed and exits with 0. The member publishes again. The script needs
permission to create a mount namespace. With --control the command is not paused.

Expected (OPS5, STO7, B4): the copy "needs no free space on its own disk" (docs/storage.md), and the relay stores posts during
and after it.
Got: the WAL grows to 90 MB and fills the disk. It is not checkpointed after the backup has ended either, so the relay stores
nothing 60 s later or after a restart, at a third of its budget. 4 of 4 runs. A regression: fc745e9 passes.
Cause: (1) GET /v1/backups/stream (stream_backup in crates/shardfeed-api/src/storage.rs) suspends checkpoints for as long as its
client takes, without a bound on the WAL. (2) The later checkpoint needs 0.6 MB to extend the database and fails. The 12 MiB of
store.reserve stay allocated: run_pending_checkpoint in crates/shardfeed-store/src/backup/mod.rs does not release them.
"""

import atexit
import os
import shlex
import shutil
import signal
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

from driver import (
    SCRATCH,
    Node,
    get_binary,
    make_text,
    poll_until,
    processes,
    report_failures,
    require,
    wait_until,
)

POST_COUNT = 6_000


def mount_disk(path, size: str) -> None:
    path.mkdir()
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={size},mode=700", "tmpfs", path], check=True
    )
    atexit.register(subprocess.run, ["umount", "--lazy", path])


def is_new_post_stored(phase: str, timeout_s: float) -> bool:
    path = f"/v1/entries/{member.publish(phase)['entry_id']}"
    is_stored = poll_until(lambda: member.call("GET", path)["stored_elsewhere"], timeout_s)
    wal_bytes = (relay.directory / "store.sqlite-wal").stat().st_size
    print(
        f"{phase}: {is_stored=}, {wal_bytes=}, free_bytes={shutil.disk_usage(relay.directory).free}"
    )
    return is_stored


mount_disk(SCRATCH / "relay", "128m")
mount_disk(SCRATCH / "member", "256m")
binary, backup_disk_path = get_binary("shardfeed"), SCRATCH / "usb"
backup_disk_path.mkdir()
sandbox_path = SCRATCH / "sandbox.sh"
mount_command = shlex.join(
    ["mount", "--bind", "-o", "ro", str(backup_disk_path), str(backup_disk_path)]
)
inner_command = shlex.quote(f'{mount_command} && exec "$0" "$@"')
sandbox_path.write_text(
    f'#!/bin/sh\nexec unshare --mount sh -c {inner_command} {shlex.quote(binary)} "$@"\n'
)
sandbox_path.chmod(0o700)

relay = Node("relay", flags=["--relay"], binary=str(sandbox_path))
member = Node("member", relay)
for _ in range(30):
    entries = [{"purpose": "notes", "content": {"text": make_text(10_000)}} for _ in range(100)]
    member.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: relay.get_status()["entry_count"] >= 3_000, "the relay stores the entries")

output_directory = backup_disk_path / "backup"
backup = subprocess.Popen([binary, "--data-dir", relay.directory, "backup", output_directory])
processes.append(backup)
if "--control" in sys.argv:
    backup.wait()
else:
    while backup.poll() is None and not any(output_directory.glob("*")):
        time.sleep(0.0005)
    backup.send_signal(signal.SIGSTOP)
    require(backup.poll() is None, "the backup ended before SIGSTOP")
for index in range(POST_COUNT):
    member.publish(f"post {index}")
    time.sleep(0.004)
failure_count = not is_new_post_stored("before SIGCONT", 20)
backup.send_signal(signal.SIGCONT)
print("exit status of the backup:", backup.wait())
failure_count += not is_new_post_stored("after the backup", 60)
report_failures("posts that the relay did not store, of 2", failure_count)
