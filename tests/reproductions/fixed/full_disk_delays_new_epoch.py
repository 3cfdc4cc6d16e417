"""Steps: a member's disk is full. An admin excludes another member and writes a message. 30 s later the disk has room
again. All links stay up. --control leaves out the exclusion. The script needs permission to create a mount namespace.

Expected (B4, STO4, STO7): the member lists the message within 60 s of having room.
Got: 90 s, or over 110 s (the control: 36 s).
Cause (by reading): deliver_circuit_input in crates/shardfeed-node/src/engine/dispatch.rs closes the control
circuits as failed, which grows their retry interval. When the probe in engine/full_disk.rs succeeds, it clears
refused_services but starts no control session.
"""

import atexit
import os
import shutil
import subprocess
import sys
import time
import urllib.error

if "--in-namespace" not in sys.argv:
    command = ["unshare", "--map-root-user", "--mount", sys.executable, "-B", *sys.argv]
    os.execvp("unshare", [*command, "--in-namespace"])

from driver import SCRATCH, Node, create_group, poll_until, report_figure, require

directory = SCRATCH / "member"
directory.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", directory])
relay = Node("relay", flags=["--relay"])
member, admin, other = (Node(name, relay) for name in ("member", "admin", "other"))
group_id = create_group(admin, member, other)
time.sleep(3)
member.stop()  # This deletes the WAL, whose allocated blocks would take a few more commits.
(directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free))
member.start(relay)
try:
    for _ in range(200):
        member.publish("x" * 2000, purpose="notes")
    require(False, "precondition failed: no write gets status 507")
except urllib.error.HTTPError as error:
    require(error.code == 507, f"POST /v1/entries returned status {error.code}")
time.sleep(5)
if "--control" not in sys.argv:
    admin.call("DELETE", f"/v1/groups/{group_id}/members/{other.user_id}")
admin.publish("message", group_id=group_id)
time.sleep(30)
(directory / "filler").unlink()
start = time.monotonic()
poll_until(lambda: "message" in member.get_texts(), 110)
delay_s = round(time.monotonic() - start)
report_figure("seconds from room on the disk to the message", delay_s, delay_s <= 60)
