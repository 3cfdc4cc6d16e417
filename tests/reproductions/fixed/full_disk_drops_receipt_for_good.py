"""Steps: a device writes a post and a group message while offline. Its disk fills, and one write gets 507. It connects,
and its relay and another member store both entries. 10 s later the disk has room again. --control leaves the disk empty.
The script needs permission to create a mount namespace.

Expected (DUR5, STO7, WEB2): both entries become stored_elsewhere once there is room.
Got: neither does in 75 s, with the link up and synced.
Cause: Engine::run_isolated in crates/shardfeed-node/src/engine/full_disk.rs rolls back the write of
ReplicatorEvent::PeerStored (engine/dispatch.rs) and keeps the link. The session reports a position once, and nothing
repeats the dropped events when the disk probe succeeds.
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

from driver import (
    SCRATCH,
    Node,
    Proxy,
    create_group,
    poll_until,
    report_failures,
    require,
    wait_until,
)

IS_CONTROL = "--control" in sys.argv
directory = SCRATCH / "device"
directory.mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=60m", "tmpfs", directory], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", directory])
relay, member = Node("relay", flags=["--relay"]), Node("member")
proxies = [Proxy(relay), Proxy(member)]
device = Node("device", *proxies)
group_id = create_group(member, device)
time.sleep(2)
for proxy in proxies:
    proxy.disable()
device.publish("post")
device.publish("message", group_id=group_id)
device.stop()  # This deletes the WAL, whose allocated blocks would take a few more commits.
(directory / "filler").write_bytes(bytes(0 if IS_CONTROL else shutil.disk_usage(directory).free))
device.start(*proxies)
try:
    for _ in range(200):
        device.publish("x" * 2000, purpose="notes")
    require(IS_CONTROL, "precondition failed: no write gets status 507")
except urllib.error.HTTPError as error:
    require(error.code == 507, f"POST /v1/entries returned status {error.code}")
for proxy in proxies:
    proxy.enabled = True
wait_until(
    lambda: "post" in relay.get_texts() and "message" in member.get_texts(), "the peers store both"
)
time.sleep(10)
(directory / "filler").unlink()


def list_unconfirmed_texts() -> set[str]:
    confirmed = device.get_stored_elsewhere_texts() | device.get_stored_elsewhere_texts(
        group_id=group_id
    )
    return {"post", "message"} - confirmed


poll_until(lambda: not list_unconfirmed_texts(), 75)
print("synced:", device.is_synced(), "unconfirmed:", list_unconfirmed_texts())
report_failures("entries that are not stored_elsewhere, of 2", len(list_unconfirmed_texts()))
