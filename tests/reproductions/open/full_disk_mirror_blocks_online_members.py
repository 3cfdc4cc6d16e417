"""Steps: two members of a group are online through one relay, which is the group's mirror. Another program fills the
relay's disk. One member then writes a message. The members' own disks have room. The script needs permission to create a
mount namespace. With --control the relay's disk is just as full, but the group has no mirror.

Expected (B4, DEL1): the other member has the message within 60 s. The shortfall in docs/guarantees.md exempts only what
the full node itself holds; a mirror that is over its quota still forwards (MIR6).
Got: the message does not arrive. The relay closes all links each time that it fails to store the message.
Cause: Engine::reset_after_rollback in crates/shardfeed-node/src/engine/mod.rs closes every link after DiskFull, and the
mirror keeps importing the group instead of announcing a refusal and forwarding, as it does over quota (by reading).
"""

import atexit
import os
import shutil
import subprocess
import sys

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

from driver import SCRATCH, Node, create_group, poll_until, report_figure, set_mirror, wait_until

disk_path = SCRATCH / "relay"
disk_path.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", disk_path], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", disk_path])

relay = Node("relay", flags=["--relay"])
writer, reader = Node("writer", relay), Node("reader", relay)
group_id = create_group(writer, reader)
if "--control" not in sys.argv:
    set_mirror(writer, group_id, relay)
writer.publish("before", group_id=group_id)
wait_until(lambda: "before" in reader.get_texts(group_id=group_id), "the first message arrives")

relay.stop()  # This deletes the WAL, whose allocated blocks would take a few more commits.
(disk_path / "filler").write_bytes(bytes(shutil.disk_usage(disk_path).free))
relay.start()
print("disk_full:", relay.call("GET", "/v1/storage")["disk_full"])
writer.publish("after", group_id=group_id)
is_delivered = poll_until(lambda: "after" in reader.get_texts(group_id=group_id), 75)
print(
    "times that the relay closed all links:", relay.log_path.read_text().count("closing all links")
)
report_figure("the message arrived", is_delivered, is_delivered)
