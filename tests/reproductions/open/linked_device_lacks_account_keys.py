"""Steps: a primary is backed up and issues a link code. A new device starts offline with the code and is backed up. The
two pair, and a follower gets the root's head. Both are restored from their backups and reconnect to the follower and
to each other. The device creates a group and writes in it. --control restores only the device.

Expected: a device that reports is_linked shares its groups with the primary within 60 s (DEV2, DEV12).
Got: both list the device as linked and live, but neither gets the other's group.
Cause: from the log of simulation seed 3213352 and by reading. The follower returns the root entry that links the
device, so is_device_linked in crates/shardfeed-node/src/app/identity/mod.rs is true. But the device's credential is
still the link code: the grant and the keyring entry with the account secret were lost, and the primary no longer has
the code, so complete_pairing in crates/shardfeed-node/src/app/identity/pairing.rs never runs.
"""

import shutil
import sys

from driver import SCRATCH, Node, poll_until, report_failures, wait_until


def back_up(node: Node) -> None:
    node.call("POST", "/v1/backups", {"output_directory": str(SCRATCH / f"{node.name}_backup")})


follower = Node("follower")
primary = Node("primary", follower)
follower.follow(primary, purposes=["posts"])
primary.publish(
    "by the primary", group_id=primary.call("POST", "/v1/groups", {"name": "first"})["group_id"]
)
back_up(primary)
code = primary.call("POST", "/v1/devices/link-codes", {})["code"]
device = Node("device", first_flags=("--link", code))
back_up(device)
device.add_peer(follower)
wait_until(lambda: "by the primary" in device.get_texts(), "the device is linked")
device.publish("post")
wait_until(lambda: "post" in follower.get_texts(), "the follower gets the device's post")
primary.stop()
device.stop()
for node in (device,) if "--control" in sys.argv else (device, primary):
    shutil.rmtree(node.directory)
    shutil.copytree(SCRATCH / f"{node.name}_backup", node.directory)
primary.start(follower)
device.start(follower, primary)
poll_until(lambda: device.get_status()["is_linked"], 30)
device.publish(
    "by the device", group_id=device.call("POST", "/v1/groups", {"name": "second"})["group_id"]
)


def count_missing() -> int:
    return sum(
        len({"by the primary", "by the device"} - node.get_texts()) for node in (primary, device)
    )


poll_until(lambda: count_missing() == 0, 130)
is_linked = device.get_status()["is_linked"]
print("is_linked:", is_linked, "devices:", [row["state"] for row in primary.list_all("devices")])
print("doctor on the device:", device.list_doctor_problems())
report_failures(
    "messages that a linked device and its primary do not share, of 2",
    count_missing() if is_linked else 0,
)
