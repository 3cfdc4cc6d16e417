"""Steps: another program fills the disk of a group's mirror. A member then writes 20 messages, none of which the mirror can store, and
reads the roster for 65 s. The script needs permission to create a mount namespace. With --control the mirror's
store_bytes_max is used up instead of its disk.

Expected (MIR5; mirrors.md: `full` is "It has no room for new messages"; the API: `active` is "It stores the group's messages"): mirror_state is not "active".
Got: it stays "active" for as long as the disk is full, although every audit shows that the mirror lacks the messages.
Cause: App::build_inventory in crates/shardfeed-node/src/app/mirrors/audit/mod.rs derives is_full from the quotas only, and
requests.rs keeps a mirror verified until its next start, whatever later audits find.
"""

import atexit
import contextlib
import os
import subprocess
import sys

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import (
    SCRATCH,
    Node,
    create_group,
    make_text,
    poll_until,
    report_figure,
    require,
    set_mirror,
    wait_until,
)

disk_path = SCRATCH / "relay"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

relay = Node("relay", flags=["--relay"])
author, member = Node("author", relay), Node("member", relay)
group_id = create_group(author, member)
set_mirror(author, group_id, relay)
wait_until(lambda: author.get_mirror_state(group_id) == "active", "the mirror is active")
member.stop()
if "--control" in sys.argv:
    relay.call("PUT", "/v1/storage", {"store_bytes_max": 10_000})
else:
    with open(disk_path / "filler", "wb", buffering=0) as filler, contextlib.suppress(OSError):
        while filler.write(bytes(4096)):
            pass
for _ in range(20):
    author.publish(make_text(100_000), group_id=group_id)

is_reported = poll_until(lambda: author.get_mirror_state(group_id) != "active", 65)
logs = relay.list_all("logs", group_id=group_id)
stored_count = sum(log["length"] for log in logs if log["kind"] == "group")
require(stored_count < 20, "the mirror stored all messages")
print("messages on the mirror, of 20:", stored_count)
report_figure("mirror_state", author.get_mirror_state(group_id), is_reported)
