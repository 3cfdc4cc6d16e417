"""Steps: as under the unit from `relay setup` (ProtectSystem=strict), a relay's process cannot write to the backup disk.
The operator runs `shardfeed backup` and presses Ctrl-C during the copy. A member then deletes a post. The relay is
restarted, and a second backup completes. The script needs permission to create a mount namespace. With --control the
first backup is not interrupted.

Expected (STO1, STO5): the data directory holds no second copy of the store, and none of its files has the deleted post.
Got: a whole copy stays in DATA_DIR/backup-RANDOM for ever. It is undocumented, outside the budget, and has the post.
Cause: only stage_backup in crates/shardfeed-cli/src/commands/backup.rs removes its own staging directory; it handles no
signal, and neither a start nor a later backup removes old ones.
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
    get_binary,
    make_text,
    poll_until,
    processes,
    report_figure,
    require,
    wait_until,
)

DELETED_TEXT = "a post that is deleted later"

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

command = [binary, "--data-dir", str(relay.directory), "backup"]
# A child inherits an ignored signal, but gets the default action for a handled one.
signal.signal(signal.SIGINT, signal.default_int_handler)
backup = subprocess.Popen([*command, str(backup_disk_path / "first")])
processes.append(backup)
if "--control" not in sys.argv:
    while backup.poll() is None and not any(relay.directory.glob("backup-*")):
        time.sleep(0.001)
    backup.send_signal(signal.SIGINT)
print("exit status of the first backup:", backup.wait())
time.sleep(3)

member.call("DELETE", f"/v1/entries/{entry_id}")
wait_until(
    lambda: DELETED_TEXT not in relay.get_texts(purpose="posts"), "the relay applies the deletion"
)
relay.stop()
relay.start()
require(
    subprocess.run([*command, str(backup_disk_path / "second")], check=False).returncode == 0,
    "the second backup failed",
)
has_deleted_post = not poll_until(lambda: not relay.has_bytes_on_disk(DELETED_TEXT.encode()), 5)
directory_bytes = sum(map(len, relay.read_files().values()))
print(
    f"used_bytes: {relay.call('GET', '/v1/storage')['used_bytes']}; bytes in the data directory: {directory_bytes}"
)
report_figure("the data directory has the deleted post", has_deleted_post, not has_deleted_post)
