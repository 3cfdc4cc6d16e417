"""Steps: as under the unit from `relay setup` (ProtectSystem=strict), a relay's process cannot write to the backup disk.
The operator runs `shardfeed backup` and presses Ctrl-C during the copy, as soon as a copy of the database appears in the
output directory or below the data directory. A member then deletes a post. The relay is restarted, and a second backup
completes. The script needs permission to create a mount namespace. With --control the first backup is not interrupted.

Expected (STO1, STO5): the data directory holds no second copy of the store, and none of its files has the deleted post,
either before or after the restart.
Got: a whole copy stayed in DATA_DIR/backup-RANDOM for ever. It was undocumented, outside the budget, and had the post.
Cause: only stage_backup in crates/shardfeed-cli/src/commands/backup.rs removed its own staging directory; it handled no
signal, and neither a start nor a later backup removed old ones.
"""

import os
import shlex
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
    disable_compression,
    get_binary,
    make_text,
    poll_until,
    processes,
    report_failures,
    require,
    wait_until,
)

disable_compression()

DELETED_TEXT = "a post that is deleted later"


def has_staged_database() -> bool:
    return any(relay.directory.glob("*/store.sqlite*"))


def count_failed_checks(phase: str) -> int:
    has_deleted_post = not poll_until(lambda: not relay.has_bytes_on_disk(DELETED_TEXT.encode()), 5)
    has_second_copy = has_staged_database()
    print(f"{phase}: has_deleted_post={has_deleted_post}, has_second_copy={has_second_copy}")
    return has_deleted_post + has_second_copy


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
entry_id = member.publish(DELETED_TEXT)["entry_id"]
for _ in range(60):
    entries = [{"purpose": "notes", "content": {"text": make_text(10_000)}} for _ in range(100)]
    member.call("POST", "/v1/entries/batch", {"entries": entries})
wait_until(lambda: relay.get_status()["entry_count"] > 6_000, "the relay stores the entries")
require(
    relay.has_bytes_on_disk(DELETED_TEXT.encode()),
    "DELETED_TEXT is not on disk before its deletion",
)

command, output_directory = (
    [binary, "--data-dir", str(relay.directory), "backup"],
    backup_disk_path / "first",
)
# A child inherits an ignored signal, but gets the default action for a handled one.
signal.signal(signal.SIGINT, signal.default_int_handler)
backup = subprocess.Popen([*command, output_directory])
processes.append(backup)
if "--control" in sys.argv:
    require(backup.wait() == 0, "the first backup failed")
else:
    while backup.poll() is None and not (
        has_staged_database() or any(output_directory.glob("store.sqlite*"))
    ):
        time.sleep(0.001)
    require(
        backup.poll() is None, f"the first backup exited with {backup.returncode} before SIGINT"
    )
    backup.send_signal(signal.SIGINT)
    require(backup.wait() != 0, "the first backup exited with 0 despite SIGINT")
    require(
        not (output_directory / "store.sqlite").exists(),
        "SIGINT arrived after the copy of store.sqlite",
    )
print("exit status of the first backup:", backup.returncode)
time.sleep(3)

member.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(
    lambda: DELETED_TEXT not in relay.get_texts(purpose="posts"), "the relay applies the deletion"
)
failure_count = count_failed_checks("before the restart")
relay.stop()
relay.start()
second_backup = subprocess.run([*command, backup_disk_path / "second"], check=False)
require(second_backup.returncode == 0, "the second backup failed")
failure_count += count_failed_checks("after the second backup")
report_failures("failed checks of the data directory, of 4", failure_count)
